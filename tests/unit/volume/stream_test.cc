#include "unit/volume/volume_fixture.h"
#include "volume/size_estimate.h"

namespace cellfs::volume {
namespace {

using ::testing::ElementsAre;

// A volume with one large file, and a copy of its snapshot base_.
class StreamTest : public VolumeFixture {
 protected:
  StreamTest() {
    EXPECT_OK(stage_records(replica_, read_difference(*volume_, {}, base_)));
    publish_with_label(*replica_, "release");
  }

  Records change_one_range() {
    write_file(file_, kMiB + 5, "changed");
    return read_difference(*volume_, base_, create_snapshot("next"));
  }

  bool has_base_contents() {
    return get_value(read_whole_file(replica_->get_reader(ReadMode::kBlocking), file_)) == data_;
  }

  std::string data_ = make_random_data(2 * kMiB);
  InodeId file_ = create_file("file", data_);
  SnapshotId base_ = create_snapshot("base");
  VolumePtr replica_ = create_empty_volume(kVolumeId, /*is_replica=*/true);
};

TEST_F(StreamTest, DifferenceHasOnlyWhatChanged) {
  const Records records = change_one_range();
  ASSERT_EQ(records.size(), 3);
  EXPECT_EQ(records[2].range().offset(), kMiB + 5);
  EXPECT_EQ(records[2].range().data(), "changed");
}

TEST_F(StreamTest, LargeNewDirectoryIsSentInNameOrderAsOfItsSnapshot) {
  const InodeId directory = create_directory("large");
  const auto add_files = [&](int first_index, int count) {
    mutate([&](Transaction& transaction) -> Result<> {
      for (int index = first_index; index < first_index + count; ++index) {
        TRY(transaction.create_inode(directory, fmt::format("{:x<200}", index * 7919 % 10007), {}));
      }
      return {};
    });
  };
  add_files(0, 2048);
  const SnapshotId snapshot = create_snapshot("next");
  add_files(2048, 10);
  ASSERT_OK(stage_records(replica_, read_difference(*volume_, base_, snapshot)));
  publish_with_label(*replica_, "release");
  const auto entries = list_whole_directory(replica_->get_reader(ReadMode::kBlocking), directory);
  EXPECT_EQ(entries.size(), 2048);
  EXPECT_EQ(entries, list_whole_directory(get_reader(snapshot), directory));
}

TEST_F(StreamTest, HistoryCountsOnlyTheDataThatWasReplaced) {
  write_file(file_, 64 * kKiB, make_random_data(128 * kKiB));
  create_file("temporary", make_random_data(300 * kKiB));
  create_snapshot("second");
  remove_file("temporary");
  create_file("new", make_random_data(kMiB));
  HistoryMeter meter(volume_, base_, create_snapshot("third"));
  while (!get_value(meter.run_step())) {
  }
  EXPECT_NEAR(meter.get_byte_count(), 428 * kKiB, 8 * kKiB);
}

// Enough changes for a sample. Every tenth file has data, whose size is the parameter.
class SampledMeterTest : public VolumeFixture, public ::testing::WithParamInterface<size_t> {
 protected:
  static constexpr int kFileCount = 1500;

  // Only small changes are sampled, so the count of large ones is exact.
  static void verify_byte_count(auto meter) {
    while (!get_value(meter.run_step())) {
    }
    const size_t data_bytes = kFileCount / 10 * GetParam();
    constexpr size_t kTableBytes = kFileCount * 200;
    EXPECT_NEAR(meter.get_byte_count(), data_bytes + kTableBytes,
                GetParam() < 16 * kKiB ? data_bytes / 5 : kTableBytes / 2);
  }
};

TEST_P(SampledMeterTest, CountsAddedAndRetainedData) {
  const SnapshotId empty = create_snapshot("empty");
  mutate([&](Transaction& transaction) -> Result<> {
    for (int index = 0; index < kFileCount; ++index)
      TRY(transaction.create_inode(kRootInode, std::to_string(index), {}));
    return {};
  });
  const std::string data = make_random_data(GetParam());
  for (int index = 0; index < kFileCount; index += 10)
    write_file(resolve_path(std::to_string(index)), 0, data);
  const SnapshotId filled = create_snapshot("filled");
  verify_byte_count(DifferenceMeter(volume_, empty, filled));
  for (int index = 0; index < kFileCount; ++index) remove_file(std::to_string(index));
  verify_byte_count(HistoryMeter(volume_, filled, create_snapshot("emptied")));
}

INSTANTIATE_TEST_SUITE_P(, SampledMeterTest, ::testing::Values(8 * kKiB, 200 * kKiB));

TEST_F(StreamTest, ListsChangedInodesAcrossDeletedSnapshots) {
  const InodeId other = create_file("other");
  create_file("temporary");
  create_snapshot("next");
  remove_file("temporary");
  write_file(other, 0, "data");
  const SnapshotId next = create_snapshot("next");
  ASSERT_OK(partition_->reclaim_space());
  EXPECT_THAT(get_value(volume_->list_changed_inodes(base_, next, {}, 1)), ElementsAre(kRootInode));
  EXPECT_THAT(get_value(volume_->list_changed_inodes(base_, next, kRootInode, 10)),
              ElementsAre(other));
}

TEST_F(StreamTest, RepeatedChangeListComesFromMemory) {
  const InodeId other = create_file("other");
  const SnapshotId next = create_snapshot("next");
  const auto list_changes = [&](InodeId after, ReadMode mode) {
    return volume_->list_changed_inodes(base_, next, after, 10, mode);
  };
  EXPECT_FALSE(list_changes({}, ReadMode::kMemoryOnly));
  ASSERT_OK(list_changes({}, ReadMode::kBlocking));
  EXPECT_THAT(get_value(list_changes({}, ReadMode::kMemoryOnly)), ElementsAre(kRootInode, other));
  EXPECT_FALSE(list_changes(kRootInode, ReadMode::kMemoryOnly));
}

TEST_F(StreamTest, UnchangedVolumeReusesItsSnapshot) {
  EXPECT_EQ(create_snapshot("again"), base_);
  EXPECT_OK(stage_records(replica_, read_difference(*volume_, base_, base_)));
  EXPECT_EQ(SnapshotId{get_value(publish_staged(*replica_))->id()}, base_);
}

TEST_F(StreamTest, SourcePinsItsSnapshot) {
  auto source = get_value(volume_->open_difference({}, base_));
  remove_label("base");
  remove_file("file");
  ASSERT_OK(partition_->reclaim_space());
  std::string data;
  while (const auto record = get_value(source->read_record())) data += record->range().data();
  EXPECT_TRUE(data == data_);
  source.reset();
  ASSERT_OK(partition_->reclaim_space());
  EXPECT_EQ(get_error_code(get_reader(base_).get_inode(kRootInode)), ErrorCode::kStale);
}

TEST_F(StreamTest, RefusesAStreamWithAnotherBase) {
  EXPECT_EQ(get_error_code(stage_records(replica_, read_difference(*volume_, {}, base_))),
            ErrorCode::kConflict);
  const Records records = change_one_range();
  EXPECT_EQ(get_error_code(stage_records(create_empty_volume(8, true), records)),
            ErrorCode::kConflict);
  ASSERT_OK(replica_->mutate_and_wait(
      [&](Transaction& transaction) { return transaction.write_file(file_, 0, "x"); }));
  EXPECT_EQ(get_error_code(stage_records(replica_, records)), ErrorCode::kConflict);
}

TEST_F(StreamTest, ReversalAndDifferenceReplaceLaterChangesInOneCommit) {
  const std::string changed = "x" + data_.substr(1) + "tail";
  ASSERT_OK(replica_->mutate_and_wait([&](Transaction& transaction) -> Result<> {
    TRY(transaction.write_file(file_, 0, "x"));
    return transaction.write_file(file_, data_.size(), "tail");
  }));
  const SnapshotPin contents = get_value(replica_->create_snapshot());
  mutate([](Transaction& transaction) {
    transaction.raise_epoch(100);
    return Result<>{};
  });
  const Records records = change_one_range();
  const auto read_replica = [&] {
    return get_value(read_whole_file(replica_->get_reader(ReadMode::kBlocking), file_));
  };
  for (const bool publishes : {false, true}) {
    Receiver receiver(replica_);
    ASSERT_OK(receiver.stage_reversal(base_));
    for (const pb::StreamRecord& record : records) ASSERT_OK(receiver.add_record(record));
    ASSERT_OK(receiver.seal());
    if (!publishes) ASSERT_OK(discard_staged(*replica_));
    EXPECT_TRUE(read_replica() == changed);
  }
  publish_with_label(*replica_, "release");
  EXPECT_TRUE(read_replica() == get_value(read_whole_file(get_reader(), file_)));
  expect_healthy(*replica_);
}

TEST_F(StreamTest, FencedReceiverCommitsNothing) {
  const Records records = change_one_range();
  bool holds_claim = true;
  Receiver receiver(replica_, [&](Transaction&) {
    return holds_claim ? Result<>() : make_error(ErrorCode::kFenced, "expired");
  });
  for (const pb::StreamRecord& record : records) ASSERT_OK(receiver.add_record(record));
  holds_claim = false;
  EXPECT_EQ(get_error_code(receiver.seal()), ErrorCode::kFenced);
  EXPECT_EQ(get_error_code(publish_staged(*replica_)), ErrorCode::kConflict);
}

TEST_F(StreamTest, NewerReceiverFencesTheOlderOne) {
  const Records records = change_one_range();
  Receiver older(replica_);
  ASSERT_OK(older.add_record(records[0]));
  ASSERT_OK(stage_records(replica_, records));
  EXPECT_EQ(get_error_code(older.seal()), ErrorCode::kFenced);
  EXPECT_TRUE(has_base_contents());
  EXPECT_OK(publish_staged(*replica_));
  EXPECT_FALSE(has_base_contents());
}

TEST_F(StreamTest, RestartDiscardsAnUnsealedStream) {
  write_file(file_, 0, make_random_data(3 * kMiB));
  {
    Receiver receiver(replica_);
    for (const auto& record : read_difference(*volume_, base_, create_snapshot("next")))
      ASSERT_OK(receiver.add_record(record));
    const Result<> write = replica_->mutate_and_wait(
        [&](Transaction& transaction) { return transaction.write_file(file_, 0, "x"); });
    EXPECT_EQ(get_error_code(write), ErrorCode::kClaimed);
  }
  reopen_partition();
  ASSERT_OK(partition_->reclaim_space());
  replica_ = find_volume(kVolumeId, /*is_replica=*/true);
  EXPECT_FALSE(replica_->get_info().metadata->has_staging());
  EXPECT_TRUE(has_base_contents());
  expect_healthy(*replica_);
}

TEST_F(StreamTest, SnapshotFindsDataThatWasRelocatedAfterADiscardedStream) {
  const InodeId file = create_file("small", "old");
  const SnapshotId base = create_snapshot("second");
  ASSERT_OK(stage_records(replica_, read_difference(*volume_, base_, base)));
  publish_with_label(*replica_, "release");
  write_file(file, 0, "new");
  const Records records = read_difference(*volume_, base, create_snapshot("next"));
  const Reader reader = replica_->get_reader(ReadMode::kBlocking, base);
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_OK(stage_records(replica_, records));
    EXPECT_EQ(get_value(read_whole_file(reader, file)), "old");
    ASSERT_OK(discard_staged(*replica_));
    ASSERT_OK(partition_->reclaim_space());
  }
}

TEST_F(StreamTest, RestartRemovesATemporaryVolume) {
  mutate([](Transaction& transaction) -> Result<> {
    transaction.edit_descriptor().set_is_temporary(true);
    return {};
  });
  reopen_partition();
  EXPECT_EQ(volume_, nullptr);
}

TEST_F(StreamTest, DamagedRangeStaysUnreadableOnTheCopy) {
  const auto ranges = get_value(inject_damage(*volume_, 1));
  ASSERT_EQ(ranges.size(), 1);
  const VolumePtr copy = create_empty_volume(8, true);
  ASSERT_OK(stage_records(copy, read_difference(*volume_, {}, base_)));
  publish_with_label(*copy, "release");
  EXPECT_EQ(get_error_code(read_whole_file(copy->get_reader(ReadMode::kBlocking), file_)),
            ErrorCode::kIo);
  const pb::CheckResult result = get_value(check_volume(*copy, /*scrubs_data=*/true));
  ASSERT_EQ(result.damaged_ranges_size(), 1);
  pb::DamagedRange expected = ranges[0];
  expected.clear_blob_offset();  // The copy has no blob there.
  expected.clear_blob_length();
  EXPECT_EQ(result.damaged_ranges(0).DebugString(), expected.DebugString());
}

}  // namespace
}  // namespace cellfs::volume
