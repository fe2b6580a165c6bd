#include "maintenance/prune.h"

#include <map>
#include <set>

#include "base/limits.h"
#include "base/units.h"

namespace cellfs::maintenance {
namespace {

constexpr uint64_t kStaggerDays = 28;
constexpr uint64_t kMinStaggeredBytes = 16 * kMiB;

// Identifies an entry within its pack. Entries without data share their offset with the next.
using EntryKey = std::tuple<uint64_t, uint64_t, int64_t>;
using EntriesByPack = std::map<uint64_t, std::set<EntryKey>>;

EntryKey get_entry_key(const pb::DumpEntry& dump) {
  return {dump.offset(), dump.volume_id(), dump.time_ns()};
}

// Removes dumps before their bases, unless a pack mixes nights, in case the removal is interrupted.
std::vector<uint64_t> list_newest_packs_first(const EntriesByPack& entries) {
  std::multimap<int64_t, uint64_t, std::greater<>> ids_by_time;
  for (const auto& [pack_id, keys] : entries) {
    int64_t newest_time_ns = INT64_MIN;
    for (const EntryKey& key : keys)
      newest_time_ns = std::max(newest_time_ns, std::get<int64_t>(key));
    ids_by_time.emplace(newest_time_ns, pack_id);
  }
  std::vector<uint64_t> ids;
  ids.reserve(ids_by_time.size());
  for (const auto& [time_ns, pack_id] : ids_by_time) ids.push_back(pack_id);
  return ids;
}

std::string describe_problem(const pb::DumpEntry& dump, const Error& error) {
  return fmt::format(
      "{} as of {}: {}",
      dump.volume_id() == kDatabaseVolumeId ? "location database" : dump.volume_name(),
      format_wall_time(dump.time_ns()), error.message);
}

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
void collect_unneeded_entries(const History& history, const History& retained_points,
                              EntriesByPack& unneeded) {
  EntriesByPack needed;
  for (const pb::DumpEntry& point : retained_points) {
    const Result<Chain> chain = find_chain(history, point.state_id());
    if (!chain) return;
    for (const pb::DumpEntry& dump : *chain) needed[dump.pack_id()].insert(get_entry_key(dump));
    if (chain->back().time_ns() != point.time_ns())
      needed[point.pack_id()].insert(get_entry_key(point));
  }
  for (const pb::DumpEntry& dump : history) {
    if (!needed[dump.pack_id()].contains(get_entry_key(dump)))
      unneeded[dump.pack_id()].insert(get_entry_key(dump));
  }
}

Result<> read_chunks(const Repository& repository, const pb::DumpEntry& dump,
                     const std::function<Result<>(std::string_view)>& on_chunk) {
  TRY_ASSIGN(DumpReader reader, DumpReader::open(repository.get_pack_directory(), dump));
  while (true) {
    TRY_ASSIGN(const auto chunk, reader.read_chunk());
    if (!chunk) return {};
    TRY(on_chunk(*chunk));
  }
}

// Copies the pack's other dumps, then removes it.
Result<> remove_pack_entries(const Repository& repository, uint64_t pack_id,
                             const std::set<EntryKey>& keys, RepositoryReport& report) {
  TRY_ASSIGN(const auto dumps, repository.get_catalog().list_pack_dumps(pack_id));
  PackBatcher batcher(repository);
  uint64_t byte_count = 0;
  for (const pb::DumpEntry& dump : dumps) {
    if (keys.contains(get_entry_key(dump))) {
      byte_count += dump.length();
      continue;
    }
    DumpWriter writer(batcher);
    TRY(read_chunks(repository, dump,
                    [&](std::string_view chunk) { return writer.write_chunk(chunk); }));
    TRY(writer.finish(dump));
  }
  TRY(batcher.flush());
  TRY(repository.remove_pack(pack_id));
  report.dump_count += keys.size();
  report.byte_count += byte_count;
  return {};
}

void remove_entries(const Repository& repository, const EntriesByPack& entries,
                    RepositoryReport& report) {
  for (const uint64_t pack_id : list_newest_packs_first(entries)) {
    const std::set<EntryKey>& keys = entries.at(pack_id);
    if (const Result<> removed = remove_pack_entries(repository, pack_id, keys, report); !removed) {
      report.problems.push_back(removed.error().message);
    }
  }
}

Result<> verify_dump(const Repository& repository, const History& history,
                     const pb::DumpEntry& dump) {
  TRY(find_chain(history, dump.state_id()));
  if (dump.is_unreadable()) return {};  // Another dump has replaced it.
  if (dump.volume_id() == kDatabaseVolumeId || dump.length() == 0) {
    return read_chunks(repository, dump, [](std::string_view) { return Result<>(); });
  }
  TRY_ASSIGN(const auto source, repository.open_chain({&dump, 1}));
  return stream::visit_records(*source, [](pb::StreamRecord&) { return Result<>(); });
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
    merged ? merged_ids.push_back(volume_id)
           : report.problems.push_back(describe_problem(history.back(), merged.error()));
  }
  TRY(batcher.flush());

  // A backup that ran meanwhile may build on any dump, so what is needed is decided under the lock.
  TRY(repository.lock_exclusively());
  EntriesByPack unneeded;
  for (const uint64_t volume_id : merged_ids) {
    TRY_ASSIGN(const History history, catalog.list_volume_dumps(volume_id));
    collect_unneeded_entries(history, select_retained_points(history, options.retention), unneeded);
  }
  remove_entries(repository, unneeded, report);
  return report;
}

Result<RepositoryReport> forget_volume(const Repository& repository, uint64_t volume_id) {
  TRY(repository.lock_exclusively());
  TRY_ASSIGN(const History history, repository.get_catalog().list_volume_dumps(volume_id));
  if (history.empty() || volume_id == kDatabaseVolumeId) {
    return make_error(ErrorCode::kNotFound, "the repository has no dump of volume {}", volume_id);
  }
  EntriesByPack entries;
  collect_unneeded_entries(history, /*retained_points=*/{}, entries);
  RepositoryReport report;
  remove_entries(repository, entries, report);
  return report;
}

Result<RepositoryReport> verify_repository(const Repository& repository, uint64_t period_days) {
  RepositoryReport report;
  TRY_ASSIGN(const auto pack_ids, repository.list_pack_files());
  for (const uint64_t pack_id : pack_ids) {
    const auto index = read_pack_index(get_pack_path(repository.get_pack_directory(), pack_id));
    if (!index) report.problems.push_back(index.error().message);
  }
  TRY_ASSIGN(const auto volume_ids, repository.get_catalog().list_volume_ids());
  for (const uint64_t volume_id : volume_ids) {
    if (!is_due_today(volume_id, period_days)) continue;
    TRY_ASSIGN(const History history, repository.get_catalog().list_volume_dumps(volume_id));
    for (const pb::DumpEntry& dump : history) {
      ++report.dump_count;
      report.byte_count += dump.length();
      const Result<> verified = verify_dump(repository, history, dump);
      if (verified) continue;
      report.problems.push_back(describe_problem(dump, verified.error()));
      if (verified.error().code == ErrorCode::kCorrupt)
        TRY(repository.get_catalog().mark_unreadable(dump));
    }
  }
  return report;
}

}  // namespace cellfs::maintenance
