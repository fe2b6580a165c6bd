#include "mount/kernel_file.h"

#include "support/testing.h"

namespace cellfs::mount {
namespace {

TEST(KernelFileTest, ReadsFailOnlyIfTheKernelIgnoresProbesAndNotIfProbesAreSlow) {
  KernelFile file;
  file.open();
  TimePoint now{1h};
  for (int count = 0; count < 1000; ++count)
    EXPECT_FALSE(file.record_probe_timeout(now += 250ms, 0));
  EXPECT_TRUE(file.record_probe_timeout(now, 1000));
}

TEST(KernelFileTest, CreateCanSetTheSizeAfterAnotherThreadsWrite) {
  KernelFile file;
  file.open();
  file.record_forced_size(0, /*thread=*/1, TimePoint{1h}, /*holds_inode_lock=*/false);
  const RequestScope write(file, KernelFile::RequestState::kDirectWrite, {0, 100});
  file.record_extension(100, /*thread=*/2, TimePoint{1h});
  EXPECT_TRUE(file.get_end_offsets().contains(0) && file.get_end_offsets().contains(100));
}

TEST(KernelFileTest, ShortReadFromBeforeAnExtensionAddsNoEndOffset) {
  KernelFile file;
  file.open();
  file.record_extension(200, /*thread=*/1, TimePoint{1h});
  file.observe_status(/*data_version=*/2, 200);
  EXPECT_TRUE(file.prepare_short_read(100, TimePoint{1h}));
  EXPECT_FALSE(file.get_end_offsets().contains(100));
}

TEST(KernelFileTest, ProbeOfAClosedFileLastsForStatButNotForTheNextOpen) {
  KernelFile file;
  file.record_forced_size(3, /*thread=*/1, TimePoint{1h});
  EXPECT_FALSE(file.needs_stat_probe(3));
  EXPECT_TRUE(file.needs_stat_probe(4));
  const auto run_stat_probe = [&file](uint64_t size) {
    file.open();
    file.start_stat_probe();
    file.finish_size_probe(file.start_size_probe(size));
    file.close();
  };
  run_stat_probe(4);
  file.record_offered_size(4);
  EXPECT_FALSE(file.needs_stat_probe(4));
  file.record_offered_size(2);
  EXPECT_TRUE(file.needs_stat_probe(4));

  run_stat_probe(4);
  file.open();
  file.observe_status(/*data_version=*/2, 4);
  EXPECT_EQ(file.plan_update({}, TimePoint{2h}), KernelFile::Step::kSetSize);
}

class OpenFileTest : public testing::Test {
 protected:
  using Step = KernelFile::Step;
  static constexpr TimePoint kNow{1h};

  OpenFileTest() {
    file_.open();
    file_.add_handle({.is_readable = true});
  }

  KernelFile file_;
};

// A probe is replacing the revoked size with 100, when another client extends the file to 116.
class RunningProbeTest : public OpenFileTest {
 protected:
  RunningProbeTest() {
    file_.suspect_revoked_size();
    file_.observe_status(/*data_version=*/1, 100, kNow + 10s);
    size_change_count_ = file_.start_size_probe(100);
    file_.start_probe_thread();
    file_.observe_status(/*data_version=*/2, 116, kNow + 10s);
  }

  uint64_t size_change_count_ = 0;
};

TEST_F(RunningProbeTest, RemoteExtensionWaitsForTheProbeThread) {
  EXPECT_EQ(file_.plan_update({}, kNow), Step::kSetSize);
  EXPECT_EQ(file_.get_probe_size({}), 100u);
  file_.finish_size_probe(size_change_count_);
  EXPECT_EQ(file_.plan_update({}, kNow), Step::kAwaitProbe);
  file_.finish_probe_thread(size_change_count_);
  EXPECT_EQ(file_.plan_update({}, kNow), Step::kSetSize);
  EXPECT_EQ(file_.get_probe_size({}), 116u);
}

TEST_F(RunningProbeTest, QueryOfASmallerSizeLeavesOnlyTheExtension) {
  file_.finish_size_query(size_change_count_, KernelFile::kRevokedSize);
  EXPECT_TRUE(file_.may_exceed_size(100));
  file_.finish_size_query(size_change_count_, 50);
  EXPECT_FALSE(file_.may_exceed_size(100));
  EXPECT_EQ(file_.plan_update({}, kNow), Step::kSetSize);
}

TEST_F(RunningProbeTest, LocalWriteIsOfferedFromItsReplyOn) {
  EXPECT_EQ(file_.get_probe_size({.end_offset = 132}), 100u);
  file_.record_stored_write(/*previous_version=*/2, /*data_version=*/3, 132);
  EXPECT_TRUE(file_.may_zero_bytes_before(132));
  file_.record_extension(132, /*thread=*/1, kNow);
  EXPECT_EQ(file_.get_probe_size({}), 132u);
}

TEST_F(RunningProbeTest, OldSizeIsNotOfferedAfterAnotherRevocation) {
  file_.finish_size_revocation(file_.start_size_revocation());
  EXPECT_EQ(file_.get_probe_size({}), 116u);
}

TEST_F(RunningProbeTest, ExtensionWaitsForTheThreadAfterATruncation) {
  file_.observe_status(/*data_version=*/3, 0, kNow + 10s);
  file_.finish_size_probe(file_.start_size_probe(0));
  file_.observe_status(/*data_version=*/4, 116, kNow + 10s);
  EXPECT_EQ(file_.plan_update({}, kNow), Step::kAwaitProbe);
  file_.finish_probe_thread(size_change_count_);
  EXPECT_EQ(file_.plan_update({}, kNow), Step::kSetSize);
}

// An append has got its reply for the end offset 5000, after another client's truncation to 100.
class TruncatedAppendTest : public OpenFileTest {
 protected:
  TruncatedAppendTest() {
    file_.observe_status(/*data_version=*/1, 100, kNow + 10s);
    file_.record_extension(5000, /*thread=*/1, kNow);
  }
};

TEST_F(TruncatedAppendTest, NextWriteEndsTheWaitForTheReply) {
  EXPECT_EQ(file_.plan_update({}, kNow), Step::kWait);
  file_.finish_request(file_.start_request(KernelFile::RequestState::kDirectWrite, {5000, 5001}));
  EXPECT_EQ(file_.plan_update({}, kNow), Step::kSetSize);
}

TEST_F(TruncatedAppendTest, DelayedExtensionDoesNotEndTheWaitForAProbeThread) {
  const RequestScope read(file_, KernelFile::RequestState::kParkedRead, {4096, 8192});
  const uint64_t size_change_count = file_.start_size_probe(100);
  file_.start_probe_thread();
  file_.finish_size_probe(size_change_count);
  file_.observe_status(/*data_version=*/2, 116, kNow + 10s);
  EXPECT_TRUE(file_.admit_read(read.id, /*data_version=*/2, kNow + 1s));
  EXPECT_TRUE(file_.may_exceed_size(116));
  EXPECT_EQ(file_.get_probe_size({}), 100u);
}

}  // namespace
}  // namespace cellfs::mount
