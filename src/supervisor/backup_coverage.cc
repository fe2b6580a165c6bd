#include "supervisor/backup_coverage.h"

#include <algorithm>
#include <map>

namespace cellfs::supervisor {

std::vector<pb::ShardCoverage> find_uncovered_shards(std::span<const pb::NightlyReport> reports) {
  std::map<std::pair<uint64_t, uint64_t>, const pb::ShardCoverage*> best_by_shard;
  for (const pb::NightlyReport& report : reports) {
    for (const pb::ShardCoverage& shard : report.shards()) {
      const pb::ShardCoverage*& best = best_by_shard[{shard.shard_count(), shard.shard_index()}];
      if (best == nullptr || shard.omitted_count() < best->omitted_count()) best = &shard;
    }
  }
  struct HostSet {
    uint64_t omitted_count = 0;
    std::vector<pb::ShardCoverage> uncovered_shards;
  };
  std::map<uint64_t, HostSet> sets_by_shard_count;
  for (const auto& [key, shard] : best_by_shard) {
    HostSet& set = sets_by_shard_count[shard->shard_count()];
    set.omitted_count += shard->omitted_count();
    if (shard->omitted_count() > 0) set.uncovered_shards.push_back(*shard);
  }
  const auto best_set = std::ranges::min_element(
      sets_by_shard_count, {}, [](const auto& item) { return item.second.omitted_count; });
  if (best_set == sets_by_shard_count.end()) return {};
  return best_set->second.uncovered_shards;
}

}  // namespace cellfs::supervisor
