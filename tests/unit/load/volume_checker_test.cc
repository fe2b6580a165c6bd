#include "load/check/volume_checker.h"

#include <map>

#include "load/workload/sampling.h"
#include "proto/file.pb.h"
#include "support/testing.h"

namespace cellfs::load {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Key;

constexpr InodeId kFile{2};
constexpr InodeId kOtherFile{3};
constexpr InodeId kDirectory{4};
constexpr size_t kInitialSize = 100;

// A correct volume, written apart from the checker's model.
struct ReferenceVolume {
  struct Inode {
    std::string bytes = generate_content(0, kInitialSize);
    uint64_t entry_sum = 0;
    int64_t access_time_ns = kInitialAccessTimeNs;
    uint64_t version = 1;
    uint64_t data_version = 1;
  };

  Record execute_request(Record record) {
    Inode& inode = inodes[record.inode];
    record.previous_data_version = inode.data_version;
    if (record.is_mutation()) inode.version = ++version;
    if (record.kind == RecordKind::kSetAttributes) {
      inode.access_time_ns = record.value;
    } else if (record.is_mutation()) {
      inode.data_version = version;
    }
    if (record.kind == RecordKind::kAppend) record.offset = inode.bytes.size();
    if (record.kind == RecordKind::kAppend || record.kind == RecordKind::kWrite) {
      inode.bytes.replace(record.offset, record.length,
                          generate_content(record.value, record.length));
    }
    if (record.kind == RecordKind::kRead) {
      record.value = compute_checksum(inode.bytes.substr(record.offset, record.length));
    }
    if (record.kind == RecordKind::kChangeEntries) inode.entry_sum += record.value;
    if (record.kind == RecordKind::kList) record.value = inode.entry_sum;
    record.version = inode.version;
    record.data_version = inode.data_version;
    record.size = inode.bytes.size();
    record.access_time_ns = inode.access_time_ns;
    return record;
  }

  std::map<InodeId, Inode> inodes;
  uint64_t version = 1;
};

Record make_write(uint64_t seed, uint64_t offset, uint32_t length, InodeId inode = kFile) {
  return {.inode = inode,
          .value = seed,
          .offset = offset,
          .length = length,
          .kind = RecordKind::kWrite};
}

Record make_read(InodeId inode = kFile, uint32_t release = 0) {
  return {.inode = inode, .length = 1000, .release = release, .kind = RecordKind::kRead};
}

class VolumeCheckerTest : public ::testing::Test {
 protected:
  // Runs the request after all earlier ones. The reference is valid until the next call.
  Record& add_result(ReferenceVolume& volume, Record request) {
    request.begin_ns = time_ns_ += 10;
    request.end_ns = time_ns_ += 10;
    return records_.emplace_back(volume.execute_request(request));
  }

  std::map<std::string, uint64_t> check_history(Duration clock_skew = 0s) {
    report_.Clear();
    std::vector<Record> records = records_;
    const auto get_initial_state = [](InodeId inode) {
      return ObjectState{.bytes = generate_content(0, inode == kDirectory ? 0 : kInitialSize)};
    };
    check_volume(records, {"test", clock_skew, get_initial_state}, report_);
    std::map<std::string, uint64_t> counts;
    for (const auto& [name, violation] : report_.violations()) counts[name] = violation.count();
    return counts;
  }

  ReferenceVolume live_;
  ReferenceVolume old_;
  std::vector<Record> records_;
  int64_t time_ns_ = 0;
  pb::RunReport report_;
};

TEST_F(VolumeCheckerTest, AcceptsConcurrentHistoriesWithLostRepliesAndClockSkew) {
  constexpr std::array kKinds = {RecordKind::kStatus,       RecordKind::kRead,
                                 RecordKind::kList,         RecordKind::kWrite,
                                 RecordKind::kAppend,       RecordKind::kSetAttributes,
                                 RecordKind::kChangeEntries};
  uint64_t checked_count = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Random random(seed);
    live_ = {};
    records_.clear();
    for (int step = 0; step < 300; ++step) {
      Record request =
          make_write(random(), random.draw_index(kInitialSize), 1 + random.draw_index(60));
      request.kind = kKinds[random.draw_index(kKinds.size())];
      request.inode = request.is_directory() ? kDirectory : random() % 2 == 0 ? kFile : kOtherFile;
      request.shard = random.draw_index(3);
      request.is_outcome_unknown = request.is_mutation() && random.draw_index(30) == 0;
      ReferenceVolume discarded = live_;
      Record& result =
          add_result(request.is_outcome_unknown && random() % 2 == 0 ? discarded : live_, request);
      result.begin_ns += result.shard * 50 - random.draw_index(100);
      result.end_ns += result.shard * 50 + random.draw_index(100);
      if (result.is_outcome_unknown) result.version = result.data_version = result.size = 0;
    }
    ASSERT_THAT(check_history(100ns), IsEmpty()) << seed << report_.DebugString();
    checked_count += report_.verification_counts().at("checked_result_count");
  }
  EXPECT_GT(checked_count, 29'000);
}

TEST_F(VolumeCheckerTest, DetectsOverlappingWritesAppliedInTheWrongOrder) {
  add_result(live_, make_write(1, 10, 30));
  add_result(live_, make_write(2, 39, 30));
  live_.inodes[kFile].bytes.replace(10, 30, generate_content(1, 30));
  add_result(live_, make_read());
  EXPECT_THAT(check_history(), ElementsAre(Key("wrong_data")));
}

TEST_F(VolumeCheckerTest, DetectsAnAppendExecutedTwice) {
  const Record append{.inode = kFile, .value = 1, .length = 5, .kind = RecordKind::kAppend};
  live_.execute_request(append);
  add_result(live_, append);
  EXPECT_THAT(check_history(), ElementsAre(Key("wrong_data")));
}

TEST_F(VolumeCheckerTest, DetectsAStaleReadOnlyAfterTheAcknowledgement) {
  add_result(live_, make_write(1, 0, 10));
  Record& read = add_result(old_, make_read());
  EXPECT_THAT(check_history(), ElementsAre(Key("stale_read")));
  read.begin_ns = records_.front().end_ns - 1;
  EXPECT_THAT(check_history(), IsEmpty());
}

TEST_F(VolumeCheckerTest, AllowsForClockSkewOnlyBetweenShards) {
  add_result(live_, make_write(1, 0, 10));
  Record& read = add_result(old_, make_read());
  EXPECT_THAT(check_history(1s), ElementsAre(Key("stale_read")));
  read.shard = 1;
  EXPECT_THAT(check_history(1s), IsEmpty());
  EXPECT_THAT(check_history(5ns), ElementsAre(Key("stale_read")));
}

TEST_F(VolumeCheckerTest, DetectsOldContentsUnderANewVersion) {
  add_result(live_, {.inode = kDirectory, .value = 7, .kind = RecordKind::kChangeEntries});
  add_result(live_, {.inode = kFile, .value = 7, .kind = RecordKind::kSetAttributes});
  add_result(live_, {.inode = kDirectory, .kind = RecordKind::kList}).value = 0;
  add_result(live_, {.inode = kFile}).access_time_ns = kInitialAccessTimeNs;
  EXPECT_THAT(check_history(), ElementsAre(std::pair("wrong_data", 2)));
}

TEST_F(VolumeCheckerTest, DetectsARollback) {
  add_result(live_, make_write(1, 0, 10));
  add_result(old_, make_read()).is_final = true;
  EXPECT_THAT(check_history(), ElementsAre(Key("lost_write")));
}

TEST_F(VolumeCheckerTest, DetectsARollbackThatALaterWriteCovers) {
  add_result(live_, make_write(1, 0, 10));
  old_.version = 10;
  add_result(old_, make_write(2, 0, 10));
  EXPECT_THAT(check_history(), ElementsAre(Key("lost_write")));
}

TEST_F(VolumeCheckerTest, DetectsHalfOfAnUnacknowledgedWrite) {
  Record& write = add_result(live_, make_write(1, 3, 20));
  write.length = 40;
  write.is_outcome_unknown = true;
  add_result(live_, make_write(2, 0, 5));
  add_result(live_, make_read());
  EXPECT_THAT(check_history(), ElementsAre(Key("partial_write")));
}

TEST_F(VolumeCheckerTest, CountsResultsAsUnverifiedAfterTooManyUnknownWrites) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    add_result(live_, make_write(seed, seed * 5, 8)).is_outcome_unknown = true;
  }
  add_result(live_, make_read());
  EXPECT_THAT(check_history(), IsEmpty());
  EXPECT_EQ(report_.verification_counts().at("unverified_result_count"), 1);
}

TEST_F(VolumeCheckerTest, DetectsAReleaseThatIsNotOneState) {
  add_result(live_, {.kind = RecordKind::kReleaseStart});
  add_result(live_, make_write(1, 0, 10, kFile));
  add_result(live_, make_write(2, 0, 10, kOtherFile));
  add_result(old_, make_read(kFile, 2));
  EXPECT_THAT(check_history(), IsEmpty());
  add_result(live_, make_read(kOtherFile, 2));
  EXPECT_THAT(check_history(), ElementsAre(Key("mixed_release")));
}

TEST_F(VolumeCheckerTest, RequiresAReleaseToIncludeWritesBeforeItsCommand) {
  add_result(live_, make_write(1, 0, 10));
  add_result(live_, {.kind = RecordKind::kReleaseStart});
  Record& read = add_result(old_, make_read(kFile, 1));
  EXPECT_THAT(check_history(), IsEmpty());
  read.release = 2;
  EXPECT_THAT(check_history(), ElementsAre(Key("stale_read")));
}

TEST_F(VolumeCheckerTest, DetectsAnOlderReleaseOnlyWithinOneClient) {
  add_result(old_, make_read(kFile, 2));
  Record& read = add_result(old_, make_read(kOtherFile, 1));
  EXPECT_THAT(check_history(), ElementsAre(Key("release_regression")));
  read.client = 1;
  EXPECT_THAT(check_history(), IsEmpty());
}

TEST_F(VolumeCheckerTest, AcceptsAnIoErrorOnlyInADamagedFile) {
  add_result(live_, {.inode = kFile, .kind = RecordKind::kDamage});
  Record& error = add_result(live_, {.inode = kFile, .kind = RecordKind::kIoError});
  EXPECT_THAT(check_history(), IsEmpty());
  error.inode = kOtherFile;
  EXPECT_THAT(check_history(), ElementsAre(Key("lost_write")));
}

TEST_F(VolumeCheckerTest, ACheckMustReportEarlierDamageThatStillExists) {
  const Record damage{.inode = kFile, .kind = RecordKind::kDamage};
  add_result(live_, damage);
  add_result(live_, {.kind = RecordKind::kCheckPassed});
  check_history();
  EXPECT_THAT(report_.problems(), IsEmpty()) << "a user may have overwritten the damage";

  add_result(live_, {.inode = kFile,
                     .value = pb::VIEW_KIND_READ_WRITE,
                     .kind = RecordKind::kIoError,
                     .is_final = true});
  check_history();
  EXPECT_THAT(report_.problems(), ElementsAre(::testing::HasSubstr("missed the damage")));

  add_result(live_, damage);
  check_history();
  EXPECT_THAT(report_.problems(), IsEmpty()) << "the file was damaged again after the check";
}

}  // namespace
}  // namespace cellfs::load
