#include "fileserver/audit/audit_log.h"

#include "fileserver/audit/audit_query.h"
#include "support/testing.h"
#include "volume/partition.h"

namespace cellfs::fileserver {
namespace {

constexpr PrincipalId kAda{5001};
constexpr PrincipalId kBen{INT32_MAX};
// One record fills a chunk.
constexpr AuditLimits kLimits{.chunk_bytes = 1, .ring_chunk_count = 10, .volume_chunk_count = 24};

class AuditLogTest : public ::testing::Test {
 protected:
  // Their names count from 0.
  void append_records(PrincipalId user, int count, AuditCategory category = AuditCategory::kNewFile,
                      const AuditLimits& limits = kLimits, uint64_t directory = 1) {
    EXPECT_OK(volume_->mutate_and_wait([&](volume::Transaction& transaction) -> Result<> {
      for (int index = 0; index < count; ++index) {
        pb::FileAuditRecord record;
        record.set_directory(directory);
        record.set_name(std::to_string(index));
        TRY(append_audit_record(transaction, user, category, record, limits));
      }
      return {};
    }));
  }

  std::vector<std::string> list_names(PrincipalId user) const {
    std::vector<std::string> names;
    const AuditLog log = get_value(load_audit_log(*volume_));
    for (const AuditLog::Entry& entry : log.entries) {
      if (entry.user == user) names.push_back(entry.record.name());
    }
    return names;
  }

  int count_chunks() const {
    return get_value(volume_->list_records(volume::RecordTable::kAuditChunks, 0, UINT64_MAX))
        .records_size();
  }

  TemporaryDirectory directory_;
  std::unique_ptr<volume::Partition> partition_ =
      get_value(volume::Partition::open({.directory = directory_.get_path() / "partition"}));
  volume::VolumePtr volume_ = partition_->create_volume({});
};

TEST_F(AuditLogTest, FullRingDropsOnlyItsOwnOldestRecords) {
  append_records(kAda, 5);
  append_records(kBen, 2, AuditCategory::kOldFile);
  append_records(kBen, 100);
  EXPECT_THAT(list_names(kAda), testing::ElementsAre("4", "3", "2", "1", "0"));
  EXPECT_THAT(list_names(kBen), testing::ElementsAre("99", "98", "97", "96", "95", "94", "93", "92",
                                                     "91", "90", "89", "1", "0"));
  EXPECT_THAT(get_value(load_audit_log(*volume_)).expiry_times_ns,
              testing::ElementsAre(testing::Key(kBen)));
}

TEST_F(AuditLogTest, FullVolumeIsSharedEqually) {
  append_records(kAda, 4);
  for (int user = 1; user <= 3; ++user) append_records(PrincipalId{user}, 100);
  EXPECT_EQ(count_chunks(), kLimits.volume_chunk_count);
  EXPECT_THAT(list_names(kAda), testing::SizeIs(4));
  for (int user = 1; user <= 3; ++user)
    EXPECT_THAT(list_names(PrincipalId{user}), testing::SizeIs(7 + 1));
}

TEST_F(AuditLogTest, MoreUsersThanChunksKeepTheirNewestRecords) {
  for (int round = 0; round < 2; ++round) {
    for (int user = 1; user <= 40; ++user) append_records(PrincipalId{user}, 3);
  }
  EXPECT_EQ(count_chunks(), kLimits.volume_chunk_count);
  for (int user = 1; user <= 40; ++user) EXPECT_EQ(list_names(PrincipalId{user}).at(0), "2");
}

TEST_F(AuditLogTest, OtherScansOfRecordsSkipIt) {
  append_records(kAda, 5);
  EXPECT_EQ(get_value(volume_->list_records()).records_size(), 0);
  EXPECT_EQ(get_value(volume_->export_records()).records_size(), 4 + 1 + 1);
}

TEST_F(AuditLogTest, PagesReturnEachRecordOnce) {
  append_records(kAda, 500, AuditCategory::kNewFile, {}, /*directory=*/77);
  pb::ListFileAudit::Request request;
  request.set_max_count(1000);
  int remaining_count = 500;
  for (bool has_more = true; has_more;) {
    const auto page = get_value(query_audit_log(*volume_, {}, request, /*max_bytes=*/1000));
    ASSERT_LT(page.events_size(), 100);
    for (const pb::FileAuditEvent& event : page.events())
      ASSERT_EQ(event.path(), fmt::format("<directory 77>/{}", --remaining_count));
    has_more = page.has_before();
    *request.mutable_before() = page.before();
  }
  EXPECT_EQ(remaining_count, 0);
}

}  // namespace
}  // namespace cellfs::fileserver
