#include "fileserver/volume_table.h"

#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

namespace fs = std::filesystem;

constexpr VolumeId kVolume{7};

class VolumeTableTest : public ::testing::Test {
 protected:
  VolumeTableTest() { open_partition("run"); }

  void open_partition(const std::string& runtime_name) {
    partition_.reset();
    fs::create_directories(get_path(runtime_name));
    partition_ = get_value(
        ServedPartition::open({.directory = get_path("data")}, 0, get_path(runtime_name), "key"));
  }

  Path get_path(const std::string& name) const { return directory_.get_path() / name; }

  ServedCopy create_copy() {
    const volume::VolumePtr volume = partition_->get_storage().create_volume({});
    EXPECT_OK(volume->mutate_and_wait([](volume::Transaction& transaction) {
      return transaction.create_root({.type = pb::FILE_TYPE_DIRECTORY}, {});
    }));
    return {.volume = volume, .partition = partition_.get(), .incarnation = 2};
  }

  pb::Receipt commit_change() {
    create_copy();
    pb::Receipt receipt;
    partition_->make_receipt(partition_->get_storage().get_durable_position(), receipt);
    return receipt;
  }

  // Returns the receipt of a commit that the disk no longer has.
  pb::Receipt roll_back_disk(const std::string& next_runtime_name) {
    partition_.reset();
    fs::copy(get_path("data"), get_path("old"), fs::copy_options::recursive);
    open_partition("run");
    pb::Receipt receipt = commit_change();
    partition_.reset();
    fs::remove_all(get_path("data"));
    fs::rename(get_path("old"), get_path("data"));
    open_partition(next_runtime_name);
    return receipt;
  }

  Result<ResolvedView> resolve_view(pb::ViewKind kind = pb::VIEW_KIND_READ_WRITE,
                                    uint64_t number = 0, uint64_t incarnation = 2) const {
    pb::VolumeView view;
    view.set_volume_id(std::to_underlying(kVolume));
    view.set_kind(kind);
    view.set_number(number);
    view.set_incarnation(incarnation);
    return table_.resolve_view(view);
  }

  const Result<ServedCopy> no_replica_ = make_error(ErrorCode::kReleaseMissing, "no copy");
  TemporaryDirectory directory_;
  std::unique_ptr<ServedPartition> partition_;
  VolumeTable table_;
};

TEST_F(VolumeTableTest, UnknownVolumeIsFinalOnlyOnceTheTableIsComplete) {
  EXPECT_EQ(get_error_code(resolve_view()), ErrorCode::kUnavailable);
  table_.mark_complete();
  EXPECT_EQ(get_error_code(resolve_view()), ErrorCode::kNoSuchVolume);
}

TEST_F(VolumeTableTest, ReleasesComeFromTheReplicaAndThenFromTheSource) {
  ServedCopy source = create_copy();
  ServedCopy replica = create_copy();
  source.releases = {{3, SnapshotId{30}}, {4, SnapshotId{40}}};
  replica.releases = {{3, SnapshotId{30}}};
  table_.publish_route(kVolume, {source, replica}, true);
  EXPECT_EQ(get_value(resolve_view(pb::VIEW_KIND_RELEASE, 3)).copy->volume, replica.volume);
  EXPECT_EQ(get_value(resolve_view(pb::VIEW_KIND_RELEASE, 4)).snapshot, SnapshotId{40});
  EXPECT_EQ(get_error_code(resolve_view(pb::VIEW_KIND_RELEASE, 2)), ErrorCode::kStale);
  EXPECT_EQ(get_error_code(resolve_view(pb::VIEW_KIND_RELEASE, 5)), ErrorCode::kReleaseMissing);
  EXPECT_EQ(get_error_code(resolve_view(pb::VIEW_KIND_RELEASE, 3, 3)), ErrorCode::kReleaseMissing);
  EXPECT_EQ(resolve_view(pb::VIEW_KIND_RELEASE, 3, 1).error().detail, "2");
}

TEST_F(VolumeTableTest, MutationsWaitOutAShortClaimAndAreRefusedDuringALongOne) {
  const VolumeRoute route{create_copy(), no_replica_};
  table_.publish_route(kVolume, route, true);
  const ResolvedView view = get_value(resolve_view());
  table_.publish_route(kVolume, route, false);
  EXPECT_OK(resolve_view());
  EXPECT_EQ(get_error_code(view.check_writable()), ErrorCode::kClaimed);

  std::vector<std::optional<ErrorCode>> outcomes;
  const auto record_outcome = [&](Result<> result) { outcomes.push_back(get_error_code(result)); };
  table_.wait_for_claim(kVolume, record_outcome);
  table_.expire_waiters(Clock::now() + VolumeTable::kMaxClaimWait);
  table_.wait_for_claim(kVolume, record_outcome);
  table_.publish_route(kVolume, route, true);
  EXPECT_THAT(outcomes, ::testing::ElementsAre(ErrorCode::kBusy, std::nullopt));
  EXPECT_OK(view.check_writable());
  EXPECT_TRUE(view.is_still_served());

  table_.publish_route(kVolume, {create_copy(), no_replica_}, true);
  EXPECT_FALSE(view.is_still_served());
  EXPECT_EQ(get_error_code(view.check_writable()), ErrorCode::kClaimed);
}

TEST_F(VolumeTableTest, RuntimeDirectoryProvesADiskCurrentOrRolledBack) {
  const pb::Receipt receipt = commit_change();
  open_partition("run");
  EXPECT_TRUE(partition_->is_proven_current());
  EXPECT_FALSE(partition_->observe_position(receipt.store_incarnation(), receipt.position()));

  roll_back_disk("run");
  open_partition("run-after-reboot");
  EXPECT_TRUE(partition_->is_rolled_back());
  ASSERT_OK(partition_->handle_rollback([] { return Result<>{}; }));
  open_partition("run");
  EXPECT_OK(partition_->check_usable());
}

TEST_F(VolumeTableTest, OnlyAnAuthenticReceiptExposesARollbackAfterNewCommits) {
  const pb::Receipt receipt = roll_back_disk("run-after-reboot");
  for (int count = 0; count < 10; ++count) commit_change();
  table_.add_partition(*partition_);
  table_.publish_route(kVolume, {create_copy(), no_replica_}, true);

  pb::Receipt altered = receipt;
  altered.set_position(receipt.position() + 1);
  table_.check_receipt(altered);
  EXPECT_OK(resolve_view());
  table_.check_receipt(receipt);
  EXPECT_EQ(get_error_code(resolve_view()), ErrorCode::kOffline);
}

}  // namespace
}  // namespace cellfs::fileserver
