#include <sys/mount.h>

#include <future>
#include <thread>
#include "support/file_damage.h"
#include "unit/volume/volume_fixture.h"
#include "volume/volume_state.h"

namespace cellfs::volume {
namespace {

using SpaceTest = VolumeFixture;

TEST_F(SpaceTest, BackgroundCleanerReclaimsRemovedFilesAndSnapshots) {
  const std::string data = make_random_data(100 * kKiB);
  for (int index = 0; index < 300; ++index) create_file(std::to_string(index), data);
  const SnapshotId snapshot = create_snapshot("nightly");
  const InodeId removed = resolve_path("0");
  for (int index = 0; index < 300; index += 2) remove_file(std::to_string(index));
  ASSERT_OK(partition_->reclaim_space());
  EXPECT_TRUE(get_value(read_whole_file(get_reader(snapshot), removed)) == data);

  remove_label("nightly");
  const uint64_t max_bytes = volume_->get_info().usage.used_bytes * 12 / 10;
  const TimePoint deadline = Clock::now() + 60s;
  while (partition_->get_space_usage().segment_bytes > max_bytes) {
    ASSERT_LT(Clock::now(), deadline);
    std::this_thread::sleep_for(20ms);
  }
  reopen_partition();
  EXPECT_LE(partition_->get_space_usage().segment_bytes, max_bytes + options_.segment_bytes);
  expect_healthy(*volume_);
}

TEST_F(SpaceTest, RelocatedDataStaysCached) {
  const InodeId file = create_file("file", "data");
  const InodePtr before = get_value(get_reader().get_inode(file));
  ASSERT_OK(partition_->reclaim_space());
  ASSERT_NE(get_value(get_reader().get_inode(file))->extents(), before->extents());
  EXPECT_EQ(get_value(read_whole_file(volume_->get_reader(ReadMode::kMemoryOnly), file)), "data");
}

TEST_F(SpaceTest, UnreadableSegmentDoesNotStopTheCleaner) {
  create_file("file", make_random_data(8 * kMiB));
  std::filesystem::remove(find_files(options_.directory, ".bulk").front());
  remove_file("file");
  if (!partition_->reclaim_space()) ASSERT_OK(partition_->reclaim_space());
  EXPECT_LT(partition_->get_space_usage().segment_bytes, 2 * kMiB);
}

TEST_F(SpaceTest, FullDiskRefusesDataAndAllowsRemoval) {
  const InodeId file = create_file("file", make_random_data(4 * kMiB));
  options_.reserved_bytes = partition_->get_space_usage().capacity_bytes;
  reopen_partition();
  const Result<> write = volume_->mutate_and_wait(
      [&](Transaction& transaction) { return transaction.write_file(file, 0, "x"); });
  EXPECT_EQ(get_error_code(write), ErrorCode::kNoSpace);
  pb::ServerStatus status;
  partition_->collect_status(status);
  EXPECT_EQ(status.problems_size(), 1);
  expect_healthy(*volume_);

  remove_file("file");
  ASSERT_OK(partition_->reclaim_space());
  EXPECT_LT(partition_->get_space_usage().segment_bytes, kMiB);
}

TEST_F(SpaceTest, FullDiskAllowsShrinkingAnExtendedAttribute) {
  const auto set_attribute = [&](std::string_view value) {
    return volume_->mutate_and_wait([&](Transaction& transaction) {
      return transaction.set_extended_attribute(kRootInode, "name", value);
    });
  };
  ASSERT_OK(set_attribute("value"));
  options_.reserved_bytes = partition_->get_space_usage().capacity_bytes;
  reopen_partition();
  EXPECT_EQ(get_error_code(set_attribute("longer value")), ErrorCode::kNoSpace);
  EXPECT_OK(set_attribute("v"));
}

// A partition on a file system of 128 MiB.
class SmallDiskTest : public VolumeFixture {
 protected:
  void SetUp() override {
    close_partition();
    if (mount("cellfs-test", directory_.get_path().c_str(), "tmpfs", 0, "size=128m") != 0) {
      GTEST_SKIP() << "needs the right to mount a tmpfs";
    }
    open_partition();
    volume_ = create_volume(kVolumeId);
    file_ = create_file("file");
  }

  void TearDown() override {
    close_partition();
    umount(directory_.get_path().c_str());
  }

  // Repeats after kBusy, as clients do.
  Result<> mutate_until_admitted(const TransactionHook& body) {
    const TimePoint deadline = Clock::now() + 30s;
    while (true) {
      Result<> result = volume_->mutate_and_wait(body);
      if (result || result.error().code != ErrorCode::kBusy || Clock::now() > deadline)
        return result;
      std::this_thread::sleep_for(5ms);
    }
  }

  Result<> remove_until_admitted(const std::string& name) {
    return mutate_until_admitted([&](Transaction& transaction) {
      return transaction.remove_entry(kRootInode, name, /*is_directory=*/false);
    });
  }

  Result<> append_block() {
    return mutate_until_admitted([this](Transaction& transaction) {
      return transaction.write_file(file_, transaction.get_usage().used_bytes, block_);
    });
  }

  Result<> overwrite_first_block() {
    return volume_->mutate_and_wait(
        [this](Transaction& transaction) { return transaction.write_file(file_, 0, block_); });
  }

  void append_until_full() {
    Result<> result;
    while (result) result = append_block();
    EXPECT_EQ(result.error().code, ErrorCode::kNoSpace);
  }

  void expect_removal_frees_space() {
    expect_healthy(*volume_);
    reopen_partition();
    ASSERT_OK(remove_until_admitted("file"));
    ASSERT_OK(partition_->reclaim_space());
    file_ = create_file("file");
    EXPECT_OK(append_block());
  }

  std::string block_ = make_random_data(kMiB);
  InodeId file_{};
};

TEST_F(SmallDiskTest, FilledByUsers) {
  append_until_full();
  EXPECT_GT(volume_->get_info().usage.used_bytes, 90 * kMiB);
  expect_removal_frees_space();
}

TEST_F(SmallDiskTest, MetadataChangesCannotUseUpTheReserve) {
  mutate([this](Transaction& transaction) {
    return transaction.set_extended_attribute(file_, "name", block_.substr(0, 64 * kKiB));
  });
  append_until_full();
  pb::AttributeChanges changes;
  for (int count = 0; count < 1000; ++count) {  // They log four times the reserve.
    changes.set_access_time_ns(count);
    ASSERT_OK(mutate_until_admitted(
        [&](Transaction& transaction) { return transaction.set_attributes(file_, changes); }));
    ASSERT_GT(std::filesystem::space(options_.directory).available, 4 * kMiB);
  }
  expect_removal_frees_space();
}

TEST_F(SmallDiskTest, ScatteredRemovalsReturnTheirSpace) {
  for (int index = 0; index < 700; ++index)
    create_file(std::to_string(index), block_.substr(0, 128 * kKiB));
  append_until_full();
  for (int index = 0; index < 700; index += 14)
    ASSERT_OK(remove_until_admitted(std::to_string(index)));
  for (int count = 0; count < 3; ++count) EXPECT_OK(append_block());
}

TEST_F(SmallDiskTest, OnlyItsReceiverUsesAReservation) {
  for (int count = 0; count < 30; ++count) ASSERT_OK(append_block());
  const Records records = read_difference(*volume_, {}, create_snapshot("base"));
  {
    Receiver receiver(create_empty_volume(kVolumeId, /*is_replica=*/true), {},
                      get_value(partition_->reserve_space(40 * kMiB)));
    EXPECT_EQ(get_error_code(partition_->reserve_space(40 * kMiB)), ErrorCode::kNoSpace);
    append_until_full();
    for (const pb::StreamRecord& record : records) ASSERT_OK(receiver.add_record(record));
    ASSERT_OK(receiver.seal());
  }
  EXPECT_OK(append_block());
}

TEST_F(SmallDiskTest, ReservationOfGarbageDoesNotBlockUsersWhileTheCleanerIsStuck) {
  const std::lock_guard lock(volume_->get_state().get_context().history_mutex);
  for (int count = 0; count < 60; ++count) ASSERT_OK(overwrite_first_block());
  const auto reservation = get_value(partition_->reserve_space(80 * kMiB));
  EXPECT_OK(overwrite_first_block());
}

TEST_F(SmallDiskTest, TransferLeavesRoomForUsersWhileTheCleanerIsStuck) {
  options_.reserved_bytes = 32 * kMiB;
  reopen_partition();
  for (int count = 0; count < 32; ++count) ASSERT_OK(append_block());
  const Records records = read_difference(*volume_, {}, create_snapshot("base"));
  const VolumePtr replica = create_empty_volume(kVolumeId, /*is_replica=*/true);
  std::future<Result<>> transfer;
  {
    const std::lock_guard lock(volume_->get_state().get_context().history_mutex);
    for (int count = 0; count < 30; ++count) ASSERT_OK(overwrite_first_block());
    transfer = std::async(std::launch::async, [&] { return stage_records(replica, records); });
    const store::DiskSpace& space = volume_->get_state().get_store().get_disk_space();
    while (space.check_space(store::SpaceUse::kReservedData))
      ASSERT_EQ(transfer.wait_for(1ms), std::future_status::timeout);
    EXPECT_OK(overwrite_first_block());
  }
  EXPECT_OK(transfer.get());
}

TEST_F(SmallDiskTest, OnlyTheHeavyUserWaitsForACheckpoint) {
  std::vector<InodeId> files;  // Their attributes are thrice the backlog that starts a checkpoint.
  while (files.size() < 165) files.push_back(create_file(std::to_string(files.size())));
  const auto set_attributes = [&](Transaction& transaction) -> Result<> {
    for (const InodeId file : files)
      TRY(transaction.set_extended_attribute(file, "name", std::string(64 * kKiB, 'x')));
    return {};
  };
  // A checkpoint can begin between two calls.
  for (const TimePoint deadline = Clock::now() + 30s;;) {
    ASSERT_LT(Clock::now(), deadline);
    ASSERT_OK(partition_->reclaim_space());
    ASSERT_OK(mutate_as(PrincipalId{1}, set_attributes));
    const Result<Commit> heavy_commit = mutate_as(PrincipalId{1}, {});
    ASSERT_OK(mutate_as(PrincipalId{2}, {}));
    if (!heavy_commit && heavy_commit.error().code == ErrorCode::kBusy) break;
  }
}

TEST_F(SmallDiskTest, HeavyUserLeavesRoomForALightOneWhileTheCleanerIsStuck) {
  options_.checkpoint_interval = 1h;
  reopen_partition();
  const auto overwrite_block = [this](Transaction& transaction) {
    return transaction.write_file(file_, 0, block_);
  };
  const std::lock_guard lock(volume_->get_state().get_context().history_mutex);
  Result<Commit> heavy_commit;
  while (heavy_commit) heavy_commit = mutate_as(PrincipalId{1}, overwrite_block);
  EXPECT_EQ(heavy_commit.error().code, ErrorCode::kBusy);
  EXPECT_OK(mutate_as(PrincipalId{2}, overwrite_block));

  // Maintenance has no allowance, and uses up the room.
  pb::ServerStatus status;
  for (const TimePoint deadline = Clock::now() + 120s; status.problems().empty();) {
    ASSERT_LT(Clock::now(), deadline);
    if (!volume_->mutate_and_wait(overwrite_block)) std::this_thread::sleep_for(100ms);
    partition_->collect_status(status);
  }
  EXPECT_TRUE(status.problems(0).SerializeAsString().contains("waiting for cleaning work"));
}

TEST_F(SmallDiskTest, FilledByAnotherProgram) {
  for (int count = 0; count < 60; ++count) ASSERT_OK(append_block());
  const File other = get_value(File::open(directory_.get_path() / "other", O_WRONLY | O_CREAT));
  while (other.write(block_)) continue;
  append_until_full();
  expect_removal_frees_space();
}

}  // namespace
}  // namespace cellfs::volume
