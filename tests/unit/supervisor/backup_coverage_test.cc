#include "supervisor/backup_coverage.h"

#include "support/testing.h"

namespace cellfs::supervisor {
namespace {

// Each host is given by its omitted volumes in each shard.
std::vector<uint64_t> list_uncovered_indexes(const std::vector<std::vector<uint64_t>>& hosts) {
  std::vector<pb::NightlyReport> reports;
  for (const std::vector<uint64_t>& omitted_counts : hosts) {
    pb::NightlyReport& report = reports.emplace_back();
    for (size_t index = 0; index < omitted_counts.size(); ++index) {
      pb::ShardCoverage& shard = *report.add_shards();
      shard.set_shard_index(index);
      shard.set_shard_count(omitted_counts.size());
      shard.set_omitted_count(omitted_counts[index]);
    }
  }
  std::vector<uint64_t> indexes;
  for (const pb::ShardCoverage& shard : find_uncovered_shards(reports))
    indexes.push_back(shard.shard_index());
  return indexes;
}

TEST(BackupCoverageTest, ShardNeedsOneHostThatOmittedNothing) {
  EXPECT_TRUE(list_uncovered_indexes({}).empty());
  EXPECT_TRUE(list_uncovered_indexes({{0, 5}, {5, 0}}).empty());
  EXPECT_EQ(list_uncovered_indexes({{0, 5}, {5, 1}}), std::vector<uint64_t>{1});
  EXPECT_EQ(list_uncovered_indexes({{0, 5, 5}, {}, {5, 5, 0}}), std::vector<uint64_t>{1});
}

TEST(BackupCoverageTest, HostsOfDifferentShardCountsDoNotComplementEachOther) {
  EXPECT_EQ(list_uncovered_indexes({{0, 6}, {4, 0, 4}}), std::vector<uint64_t>{1});
  EXPECT_TRUE(list_uncovered_indexes({{0, 6}, {0}}).empty());
}

}  // namespace
}  // namespace cellfs::supervisor
