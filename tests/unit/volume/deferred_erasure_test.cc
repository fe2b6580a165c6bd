#include <algorithm>
#include <string>
#include <thread>

#include "unit/volume/volume_fixture.h"
#include "volume/extent.h"

namespace cellfs::volume {
namespace {

// A sparse file with one byte at the start of each page.
class DeferredErasureTest : public VolumeFixture {
 protected:
  static constexpr uint64_t kPageCount = 10'000;
  static constexpr uint64_t kSize = (kPageCount - 1) * kPageBytes + 1;
  static constexpr uint64_t kMiddleOffset = kPageCount / 2 * kPageBytes;
  static constexpr uint64_t kMaxLoggedBytes = 64 * kKiB;

  DeferredErasureTest() {
    mutate([this](Transaction& transaction) -> Result<> {
      for (uint64_t page = 0; page < kPageCount; ++page)
        TRY(transaction.write_file(file_, page * kPageBytes, "x"));
      return {};
    });
  }

  uint64_t measure_logged_bytes(const TransactionHook& body) {
    return get_value(mutate_as(PrincipalId{1}, body)).logged_bytes;
  }

  Result<> set_size(Transaction& transaction, uint64_t size) const {
    pb::AttributeChanges changes;
    changes.set_size(size);
    return transaction.set_attributes(file_, changes);
  }

  char read_byte(uint64_t offset, SnapshotId snapshot = kLiveView) const {
    std::string data;
    get_value(get_reader(snapshot).read_file(file_, offset, 1, data));
    return data.at(0);
  }

  void expect_remaining_bytes(uint64_t byte_count) {
    reopen_partition();
    ASSERT_OK(partition_->reclaim_space());
    EXPECT_EQ(volume_->get_info().usage.used_bytes, byte_count);
    EXPECT_EQ(partition_->get_space_usage().live_bytes,
              byte_count * (1 + sizeof(store::BlobDescription)));
    expect_healthy(*volume_);
  }

  InodeId file_ = create_file("file");
};

TEST_F(DeferredErasureTest, RemovalIsOneSmallCommit) {
  EXPECT_LT(measure_logged_bytes([](Transaction& transaction) {
              return transaction.remove_entry(kRootInode, "file", /*is_directory=*/false);
            }),
            kMaxLoggedBytes);
  std::string data;
  EXPECT_EQ(get_error_code(get_reader().read_file(file_, 0, 1, data)), ErrorCode::kStale);
  expect_healthy(*volume_);
  expect_remaining_bytes(0);
  EXPECT_EQ(volume_->get_info().usage.file_count, 1);
}

TEST_F(DeferredErasureTest, VersionOfAVolumeWithoutItsMirrorStays) {
  close_partition();
  partition_ = get_value(Partition::open(options_, [](const auto&) { return true; }));
  volume_ = find_volume(kVolumeId);
  mutate([](Transaction& transaction) {
    return transaction.remove_entry(kRootInode, "file", /*is_directory=*/false);
  });
  const uint64_t version = volume_->get_info().usage.version;
  ASSERT_OK(partition_->reclaim_space());
  EXPECT_EQ(volume_->get_info().usage.version, version);
  expect_remaining_bytes(0);
  EXPECT_GT(volume_->get_info().usage.version, version);
}

TEST_F(DeferredErasureTest, TruncatedDataStaysAHoleWhenTheFileGrows) {
  EXPECT_LT(measure_logged_bytes([this](Transaction& transaction) -> Result<> {
              TRY(set_size(transaction, 0));
              EXPECT_EQ(transaction.get_usage().used_bytes, 0);
              EXPECT_EQ(get_error_code(transaction.write_file(file_, kMiddleOffset, "y")),
                        ErrorCode::kBusy);
              TRY(transaction.write_file(file_, 0, "y"));
              return set_size(transaction, kSize);
            }),
            kMaxLoggedBytes);
  EXPECT_EQ(read_byte(kMiddleOffset), '\0');
  EXPECT_EQ(read_byte(kSize - 1), '\0');
  EXPECT_EQ(get_value(get_reader().seek_file(file_, 1, /*seeks_hole=*/false)), std::nullopt);
  expect_remaining_bytes(1);
  write_file(file_, kMiddleOffset, "y");
  EXPECT_EQ(read_byte(kMiddleOffset), 'y');
}

TEST_F(DeferredErasureTest, WritersEraseThePagesThatTheyNeedWithoutTheReclaimer) {
  close_partition();
  partition_ = get_value(Partition::open(options_, [](const auto&) { return true; }));
  volume_ = find_volume(kVolumeId);
  mutate([this](Transaction& transaction) { return set_size(transaction, 0); });
  std::vector<std::jthread> writers;
  for (const uint64_t offset : {kMiddleOffset + 1, kMiddleOffset / 2 + 1}) {
    writers.emplace_back([this, offset] {
      EXPECT_LT(measure_logged_bytes([&](Transaction& transaction) {
                  return transaction.write_file(file_, offset, "y");
                }),
                kMaxLoggedBytes);
    });
  }
  writers.clear();
  EXPECT_EQ(read_byte(kMiddleOffset), '\0');
  EXPECT_EQ(read_byte(kMiddleOffset + 1), 'y');
  EXPECT_NE(get_value(get_reader().get_inode(file_))->hidden_page_end(), 0);
  expect_remaining_bytes(2);
}

TEST_F(DeferredErasureTest, ClosingCompletesAMutationThatWaitsForAnErasure) {
  mutate([this](Transaction& transaction) { return set_size(transaction, 0); });
  std::optional<ErrorCode> error;
  bool is_done = false;
  volume_->mutate({.body = [this](Transaction& transaction) -> Result<std::string> {
                     TRY(transaction.write_file(file_, kSize - 1, "y"));
                     return {};
                   },
                   .on_done =
                       [&](const Result<Commit>& commit) {
                         is_done = true;
                         if (!commit) error = commit.error().code;
                       }});
  reopen_partition();
  ASSERT_TRUE(is_done);
  EXPECT_EQ(error.value_or(ErrorCode::kOffline), ErrorCode::kOffline);
  expect_remaining_bytes(error ? 0 : 1);
}

TEST_F(DeferredErasureTest, FileThatIsRemovedDuringItsTruncationIsErased) {
  mutate([this](Transaction& transaction) -> Result<> {
    TRY(set_size(transaction, kMiddleOffset));
    return transaction.remove_entry(kRootInode, "file", /*is_directory=*/false);
  });
  expect_remaining_bytes(0);
  EXPECT_EQ(volume_->get_info().usage.file_count, 1);
}

TEST_F(DeferredErasureTest, SnapshotDirectlyAfterAPunchedHoleHasTheHole) {
  EXPECT_LT(measure_logged_bytes([this](Transaction& transaction) {
              return transaction.punch_hole(file_, 1, kSize - 2);
            }),
            kMaxLoggedBytes);
  EXPECT_EQ(get_value(get_reader().get_inode(file_))->attributes().allocated_bytes(), 2);
  const SnapshotId snapshot = create_snapshot("after");
  EXPECT_EQ(
      std::ranges::count_if(read_difference(*volume_, {}, snapshot), &pb::StreamRecord::has_range),
      2);
  EXPECT_EQ(read_byte(kSize - 1, snapshot), 'x');
  expect_remaining_bytes(2);
}

TEST_F(DeferredErasureTest, SnapshotAfterATruncationIsOneSmallCommit) {
  mutate([this](Transaction& transaction) { return set_size(transaction, 1); });
  EXPECT_LT(measure_logged_bytes([](Transaction& transaction) -> Result<> {
              TRY(transaction.create_snapshot());
              return {};
            }),
            kMaxLoggedBytes);
  expect_remaining_bytes(1);
}

TEST_F(DeferredErasureTest, HoleInLessThanHalfOfTheFileFreesItsBytesAtOnce) {
  mutate([this](Transaction& transaction) {
    return transaction.punch_hole(file_, kMiddleOffset, 2000 * kPageBytes);
  });
  EXPECT_EQ(volume_->get_info().usage.used_bytes, kPageCount - 2000);
  expect_remaining_bytes(kPageCount - 2000);
}

TEST_F(DeferredErasureTest, SearchForAHoleInALargeFileLeavesTheEventLoop) {
  ASSERT_OK(get_reader().seek_file(file_, 0, /*seeks_hole=*/true));
  const Reader reader = volume_->get_reader(ReadMode::kMemoryOnly);
  EXPECT_OK(reader.seek_file(file_, 0, /*seeks_hole=*/false));
  EXPECT_EQ(get_error_code(reader.seek_file(file_, 0, /*seeks_hole=*/true)),
            ErrorCode::kWouldBlock);
}

TEST_F(DeferredErasureTest, ReceiverTruncatesInSeveralCommits) {
  const SnapshotId base = create_snapshot("base");
  const VolumePtr replica = create_empty_volume(kVolumeId, /*is_replica=*/true);
  ASSERT_OK(stage_records(replica, read_difference(*volume_, {}, base)));
  publish_with_label(*replica, "base");
  mutate([this](Transaction& transaction) { return set_size(transaction, kPageBytes + 1); });
  EXPECT_EQ(read_byte(kMiddleOffset, base), 'x');
  const Records records = read_difference(*volume_, base, create_snapshot("next"));
  const uint64_t position = partition_->get_durable_position();
  ASSERT_OK(stage_records(replica, records));
  EXPECT_GT(partition_->get_durable_position(), position + 15);
  publish_with_label(*replica, "next");
  EXPECT_EQ(replica->get_info().usage.used_bytes, 2);
  expect_healthy(*replica);
}

}  // namespace
}  // namespace cellfs::volume
