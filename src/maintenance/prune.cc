#include "maintenance/prune.h"

#include <map>
#include <set>

#include "base/limits.h"

namespace cellfs::maintenance {
namespace {

constexpr uint64_t kStaggerDays = 28;
constexpr uint64_t kMinStaggeredBytes = 16 * kMiB;

bool is_rewrite_deferred(const pb::DumpEntry& dump, const PruneOptions& options) {
  return options.staggers_full_dumps && dump.base_state_id() == 0 &&
         dump.length() >= kMinStaggeredBytes && !is_due_today(dump.volume_id(), kStaggerDays);
}

// Gives each retained state a dump that starts at a retained state.
Result<> merge_expired_dumps(PackBatcher& batcher, const History& history,
                             const PruneOptions& options) {
  std::set<uint64_t> retained_states;
  for (const auto& point : select_retained_points(history, options.retention))
    retained_states.insert(point.state_id());
  for (const uint64_t state_id : retained_states) {
    TRY_ASSIGN(const Chain chain, find_chain(history, state_id));
    size_t first = chain.size() - 1;
    while (first > 0 && !retained_states.contains(chain[first - 1].state_id()) &&
           !is_rewrite_deferred(chain[first - 1], options)) {
      --first;
    }
    if (first + 1 < chain.size()) TRY(merge_dumps(batcher, std::span(chain).subspan(first)));
  }
  return {};
}

// Adds nothing if a retained chain is incomplete.
void collect_unneeded_dumps(const History& history, const History& retained_points,
                            History& unneeded) {
  std::set<DumpKey> needed;
  for (const pb::DumpEntry& point : retained_points) {
    const Result<Chain> chain = find_chain(history, point.state_id());
    if (!chain) return;
    for (const pb::DumpEntry& dump : *chain) needed.insert(get_dump_key(dump));
    if (chain->back().time_ns() != point.time_ns()) needed.insert(get_dump_key(point));
  }
  for (const pb::DumpEntry& dump : history) {
    if (!needed.contains(get_dump_key(dump))) unneeded.push_back(dump);
  }
}

// Copies the dumps that the catalog still lists, then removes the pack.
Result<> compact_pack(const Repository& repository, uint64_t pack_id) {
  TRY_ASSIGN(const auto dumps, repository.get_catalog().list_pack_dumps(pack_id));
  PackBatcher batcher(repository);
  for (const pb::DumpEntry& dump : dumps) {
    DumpWriter writer(batcher);
    TRY(repository.read_chunks(dump,
                               [&](std::string_view chunk) { return writer.write_chunk(chunk); }));
    TRY(writer.finish(dump));
  }
  TRY(batcher.flush());
  return repository.remove_pack(pack_id);
}

// Also reclaims the space that an interrupted or failed removal left.
Result<> remove_dumps(const Repository& repository, const History& dumps,
                      RepositoryReport& report) {
  TRY_ASSIGN(History tombstones, repository.read_tombstones());
  tombstones.insert(tombstones.end(), dumps.begin(), dumps.end());
  if (tombstones.empty()) return {};
  TRY(repository.write_tombstones(tombstones));

  std::map<uint64_t, History> tombstones_by_pack;
  for (const pb::DumpEntry& dump : tombstones) tombstones_by_pack[dump.pack_id()].push_back(dump);
  tombstones.clear();
  for (const auto& [pack_id, removed] : tombstones_by_pack) {
    if (const Result<> compacted = compact_pack(repository, pack_id); !compacted) {
      report.problems.push_back(compacted.error().message);
      tombstones.insert(tombstones.end(), removed.begin(), removed.end());
      continue;
    }
    report.dump_count += removed.size();
    for (const pb::DumpEntry& dump : removed) report.byte_count += dump.length();
  }
  return repository.write_tombstones(tombstones);
}

}  // namespace

Result<> merge_dumps(PackBatcher& batcher, std::span<const pb::DumpEntry> chain) {
  TRY_ASSIGN(const auto source, batcher.get_repository().open_chain(chain));
  DumpWriter writer(batcher);
  TRY(stream::encode_stream(*source,
                            [&](std::string_view chunk) { return writer.write_chunk(chunk); }));
  pb::DumpEntry entry = chain.back();
  entry.set_base_state_id(chain.front().base_state_id());
  entry.set_has_damage(std::ranges::any_of(chain, &pb::DumpEntry::has_damage));
  return writer.finish(entry);
}

Result<RepositoryReport> prune_repository(const Repository& repository,
                                          const PruneOptions& options) {
  RepositoryReport report;
  Catalog& catalog = repository.get_catalog();
  TRY_ASSIGN(const auto volume_ids, catalog.list_volume_ids());
  PackBatcher batcher(repository);
  std::vector<uint64_t> merged_ids;
  for (const uint64_t volume_id : volume_ids) {
    TRY_ASSIGN(const History history, catalog.list_volume_dumps(volume_id));
    const Result<> merged = merge_expired_dumps(batcher, history, options);
    merged ? merged_ids.push_back(volume_id) : report.add_problem(history.back(), merged.error());
  }
  TRY(batcher.flush());

  // A backup that ran meanwhile may build on any dump, so what is needed is decided under the lock.
  TRY(repository.lock_exclusively());
  History unneeded;
  for (const uint64_t volume_id : merged_ids) {
    TRY_ASSIGN(const History history, catalog.list_volume_dumps(volume_id));
    collect_unneeded_dumps(history, select_retained_points(history, options.retention), unneeded);
  }
  TRY(remove_dumps(repository, unneeded, report));
  return report;
}

Result<RepositoryReport> forget_volume(const Repository& repository, uint64_t volume_id) {
  TRY(repository.lock_exclusively());
  TRY_ASSIGN(const History history, repository.get_catalog().list_volume_dumps(volume_id));
  if (history.empty() || volume_id == kDatabaseVolumeId) {
    return make_error(ErrorCode::kNotFound, "the repository has no dump of volume {}", volume_id);
  }
  RepositoryReport report;
  TRY(remove_dumps(repository, history, report));
  return report;
}

}  // namespace cellfs::maintenance
