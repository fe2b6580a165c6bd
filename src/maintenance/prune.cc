#include "maintenance/prune.h"

#include <map>
#include <ranges>
#include <set>

#include "base/limits.h"
#include "maintenance/pack_spill.h"
#include "maintenance/space_reserve.h"
#include "maintenance/verify.h"

namespace cellfs::maintenance {
namespace {

constexpr uint64_t kStaggerDays = 28;
constexpr uint64_t kMinStaggeredBytes = 16 * kMiB;

bool is_rewrite_deferred(const pb::DumpEntry& dump, const PruneOptions& options) {
  return options.staggers_full_dumps && dump.base_state_id() == 0 &&
         dump.length() >= kMinStaggeredBytes && !is_due_today(dump.volume_id(), kStaggerDays);
}

// Gives each retained state a dump that starts at a retained state. An incomplete chain stops no
// other.
Result<> merge_expired_dumps(PackBatcher& batcher, const History& history,
                             const PruneOptions& options) {
  std::set<uint64_t> retained_states;
  for (const auto& point : select_retained_points(history, options.retention))
    retained_states.insert(point.state_id());
  const auto merge_chain = [&](uint64_t state_id) -> Result<> {
    TRY_ASSIGN(const Chain chain, find_chain(history, state_id));
    size_t first = chain.size() - 1;
    while (first > 0 && !retained_states.contains(chain[first - 1].state_id()) &&
           !is_rewrite_deferred(chain[first - 1], options)) {
      --first;
    }
    if (first + 1 == chain.size()) return {};
    return merge_dumps(batcher, std::span(chain).subspan(first));
  };
  Result<> outcome;
  for (const uint64_t state_id : retained_states) {
    if (const Result<> merged = merge_chain(state_id); !merged) outcome = merged;
    if (!outcome && outcome.error().code != ErrorCode::kNotFound) break;
  }
  return outcome;
}

void collect_unneeded_dumps(const History& history, const History& retained_points,
                            History& unneeded) {
  std::set<DumpKey> needed;
  for (const pb::DumpEntry& point : retained_points) {
    if (const Result<Chain> chain = find_chain(history, point.state_id())) {
      for (const pb::DumpEntry& dump : *chain) needed.insert(get_dump_key(dump));
      if (chain->back().time_ns() != point.time_ns()) needed.insert(get_dump_key(point));
      continue;
    }
    // The chain may become readable again. Until then, older dumps are the best substitute.
    for (const pb::DumpEntry& dump : find_any_chain(history, point.state_id()).value_or(Chain()))
      needed.insert(get_dump_key(dump));
    for (const pb::DumpEntry& dump : history) {
      if (!is_older(point, dump)) needed.insert(get_dump_key(dump));
    }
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

void count_removed_dumps(const History& dumps, RepositoryReport& report) {
  report.dump_count += dumps.size();
  for (const pb::DumpEntry& dump : dumps) report.byte_count += dump.length();
}

// Also reclaims the space that an interrupted or failed removal left. Returns why packs remain.
Result<std::vector<std::string>> remove_dumps(const Repository& repository, const History& dumps,
                                              RepositoryReport& report) {
  TRY_ASSIGN(History tombstones, repository.read_tombstones());
  tombstones.insert(tombstones.end(), dumps.begin(), dumps.end());
  if (tombstones.empty()) return {};
  TRY(repository.write_tombstones(tombstones));

  std::map<uint64_t, History> tombstones_by_pack;
  for (const pb::DumpEntry& dump : tombstones) tombstones_by_pack[dump.pack_id()].push_back(dump);
  // The packs with the least to copy come first, and free the space for the others.
  std::multimap<uint64_t, uint64_t> pack_ids_by_live_bytes;
  for (const auto& [pack_id, removed] : tombstones_by_pack) {
    TRY_ASSIGN(const auto live_dumps, repository.get_catalog().list_pack_dumps(pack_id));
    uint64_t live_bytes = 0;
    for (const pb::DumpEntry& dump : live_dumps) live_bytes += dump.length();
    pack_ids_by_live_bytes.emplace(live_bytes, pack_id);
  }
  tombstones.clear();
  std::vector<std::string> problems;
  for (const auto& [live_bytes, pack_id] : pack_ids_by_live_bytes) {
    const History& removed = tombstones_by_pack[pack_id];
    if (const Result<> compacted = compact_pack(repository, pack_id)) {
      count_removed_dumps(removed, report);
    } else {
      problems.push_back(compacted.error().message);
      tombstones.insert(tombstones.end(), removed.begin(), removed.end());
    }
  }
  TRY(repository.write_tombstones(tombstones));
  return problems;
}

// Alternates between merging and removing, so that each batch frees the space for the next.
class Pruner {
 public:
  Pruner(const Repository& repository, const PruneOptions& options)
      : repository_(repository), options_(options), reserve_(repository.get_directory()) {}

  Result<RepositoryReport> run() {
    // Without its marks, an unreadable dump could be kept instead of its replacement.
    if (!repository_.has_stored_catalog()) TRY(verify_repository(repository_));
    if (!options_.spill_directory.empty()) {
      TRY(lock_and_release_reserve());
      if (const Result<> spilled = spill_packs(repository_, options_.spill_directory); !spilled)
        report_.problems.push_back(spilled.error().message);
    }
    TRY_ASSIGN(std::vector<uint64_t> volume_ids, repository_.get_catalog().list_volume_ids());
    // Even a first pass without progress helps the second, because it releases the reserve.
    for (bool is_first_pass = true;; is_first_pass = false) {
      const uint64_t previous_count = report_.dump_count;
      deferred_ = {};
      std::span<const uint64_t> remaining_ids = volume_ids;
      do {
        TRY_ASSIGN(const auto merged_ids, merge_batch(remaining_ids));
        TRY(remove_expired_dumps(merged_ids));
      } while (!remaining_ids.empty());
      volume_ids = std::exchange(deferred_ids_, {});
      if (volume_ids.empty() || (!is_first_pass && report_.dump_count == previous_count)) break;
    }
    if (const Result<> retrieved = retrieve_spilled_packs(repository_); !retrieved)
      report_.problems.push_back(retrieved.error().message);
    reserve_.allocate_space();
    std::ranges::copy(deferred_.problems, std::back_inserter(report_.problems));
    std::ranges::copy(removal_problems_, std::back_inserter(report_.problems));
    return report_;
  }

 private:
  Result<> lock_and_release_reserve() {
    if (std::exchange(is_locked_, true)) return {};
    TRY(repository_.lock_exclusively());
    reserve_.release_space();
    return {};
  }

  // Takes volumes from the front of `volume_ids` until half of the free space is used. Returns
  // those whose expired dumps may be removed.
  Result<std::vector<uint64_t>> merge_batch(std::span<const uint64_t>& volume_ids) {
    const uint64_t min_available_bytes = reserve_.get_available_bytes() / 2;
    PackBatcher batcher(repository_);
    std::vector<uint64_t> merged_ids;
    while (!volume_ids.empty() &&
           (merged_ids.empty() || reserve_.get_available_bytes() >= min_available_bytes)) {
      const uint64_t volume_id = volume_ids.front();
      volume_ids = volume_ids.subspan(1);
      TRY_ASSIGN(const History history, repository_.get_catalog().list_volume_dumps(volume_id));
      const Result<> merged = merge_expired_dumps(batcher, history, options_);
      if (!merged && merged.error().code != ErrorCode::kNoSpace) {
        report_.add_problem(history.back(), merged.error());
        // Damage that verification has not marked would pass for an intact chain.
        if (merged.error().code == ErrorCode::kNotFound) merged_ids.push_back(volume_id);
        continue;
      }
      merged_ids.push_back(volume_id);
      if (merged) continue;
      deferred_ids_.push_back(volume_id);
      deferred_.add_problem(history.back(), add_context(merged.error(), kNoSpaceAdvice).error());
    }
    if (const Result<> flushed = batcher.flush(); !flushed) {
      if (flushed.error().code != ErrorCode::kNoSpace) return std::unexpected(flushed.error());
      std::vector<uint64_t> ids;
      std::ranges::set_union(deferred_ids_, merged_ids, std::back_inserter(ids));
      deferred_ids_ = std::move(ids);
      deferred_.problems.push_back(flushed.error().message);
    }
    return merged_ids;
  }

  // A backup that ran meanwhile may build on any dump, so what is needed is decided under the lock.
  Result<> remove_expired_dumps(const std::vector<uint64_t>& volume_ids) {
    TRY(lock_and_release_reserve());
    History unneeded;
    for (const uint64_t volume_id : volume_ids) {
      TRY_ASSIGN(const History history, repository_.get_catalog().list_volume_dumps(volume_id));
      collect_unneeded_dumps(history, select_retained_points(history, options_.retention),
                             unneeded);
    }
    TRY_ASSIGN(removal_problems_, remove_dumps(repository_, unneeded, report_));
    return {};
  }

  static constexpr char kNoSpaceAdvice[] =
      "merging needs free space for one full dump; run `cellfs backup prune` with "
      "--spill-directory";

  const Repository& repository_;
  const PruneOptions& options_;
  SpaceReserve reserve_;
  bool is_locked_ = false;
  RepositoryReport report_;
  std::vector<std::string> removal_problems_;
  // The volumes for which the current pass lacked space, in ascending order.
  std::vector<uint64_t> deferred_ids_;
  RepositoryReport deferred_;
};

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
  return Pruner(repository, options).run();
}

Result<RepositoryReport> forget_volume(const Repository& repository, uint64_t volume_id) {
  TRY(repository.lock_exclusively());
  TRY_ASSIGN(History history, repository.get_catalog().list_volume_dumps(volume_id));
  if (history.empty() || volume_id == kDatabaseVolumeId) {
    return make_error(ErrorCode::kNotFound, "the repository has no dump of volume {}", volume_id);
  }
  RepositoryReport report;
  SpaceReserve reserve(repository.get_directory());
  reserve.release_space();
  // Removing the newest dump's own pack breaks no chain, and needs no space for a tombstone.
  while (!history.empty()) {
    TRY_ASSIGN(const auto dumps,
               repository.get_catalog().list_pack_dumps(history.back().pack_id()));
    if (dumps.size() > 1 || !repository.remove_pack(history.back().pack_id())) break;
    count_removed_dumps(dumps, report);
    history.pop_back();
  }
  TRY_ASSIGN(report.problems, remove_dumps(repository, history, report));
  reserve.allocate_space();
  return report;
}

}  // namespace cellfs::maintenance
