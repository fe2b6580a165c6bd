#include "maintenance/verify.h"

#include <set>
#include <tuple>

#include "maintenance/index_copies.h"

namespace cellfs::maintenance {
namespace {

Result<> read_dump(const Repository& repository, const pb::DumpEntry& dump) {
  if (dump.volume_id() == kDatabaseVolumeId || dump.length() == 0) {
    return repository.read_chunks(dump, [](std::string_view) { return Result<>(); });
  }
  TRY_ASSIGN(const auto source, repository.open_chain({&dump, 1}));
  return stream::visit_records(*source, [](pb::StreamRecord&) { return Result<>(); });
}

Result<> rebuild_index(const Repository& repository, uint64_t pack_id) {
  TRY_ASSIGN(const History dumps, repository.get_catalog().list_pack_dumps(pack_id));
  if (dumps.empty()) return make_error(ErrorCode::kNotFound, "the catalog lacks its dumps");
  pb::PackIndex index;
  index.mutable_dumps()->Assign(dumps.begin(), dumps.end());
  return append_pack_index(get_pack_path(repository.get_pack_directory(), pack_id), index);
}

// Returns the packs whose index remains unreadable.
Result<std::set<uint64_t>> verify_indexes(const Repository& repository, RepositoryReport& report) {
  std::set<uint64_t> damaged_pack_ids;
  TRY_ASSIGN(const auto pack_ids, repository.list_pack_files());
  for (const uint64_t pack_id : pack_ids) {
    const auto index = read_pack_index(get_pack_path(repository.get_pack_directory(), pack_id));
    if (index) {
      // The repository may be read-only or full.
      if (repository.has_stored_catalog())
        std::ignore = IndexCopies(repository.get_directory()).save_index(*index);
      continue;
    }
    std::string& problem = report.problems.emplace_back(index.error().message);
    if (index.error().code != ErrorCode::kCorrupt) continue;
    if (const Result<> rebuilt = rebuild_index(repository, pack_id)) {
      problem += "; its index is now rebuilt";
    } else {
      problem += "; its index cannot be rebuilt: " + rebuilt.error().message;
      damaged_pack_ids.insert(pack_id);
    }
  }
  return damaged_pack_ids;
}

Result<> verify_history(const Repository& repository, History history,
                        const std::set<uint64_t>& damaged_pack_ids, RepositoryReport& report) {
  std::vector<const pb::DumpEntry*> unreported_dumps;
  for (pb::DumpEntry& dump : history) {
    ++report.dump_count;
    report.byte_count += dump.length();
    const Result<> verified = damaged_pack_ids.contains(dump.pack_id())
                                  ? make_error(ErrorCode::kCorrupt, "its pack has no index")
                                  : read_dump(repository, dump);
    // Known damage is a problem only until another dump has replaced it.
    if (verified || dump.is_unreadable()) {
      unreported_dumps.push_back(&dump);
    } else {
      report.add_problem(dump, verified.error());
    }
    if (!verified && verified.error().code != ErrorCode::kCorrupt) continue;
    if (dump.is_unreadable() == !verified) continue;
    TRY(repository.get_catalog().set_is_unreadable(dump, !verified));
    dump.set_is_unreadable(!verified);
  }
  for (const pb::DumpEntry* dump : unreported_dumps) {
    if (const auto chain = find_chain(history, dump->state_id()); !chain)
      report.add_problem(*dump, chain.error());
  }
  return {};
}

}  // namespace

Result<RepositoryReport> verify_repository(const Repository& repository, uint64_t period_days,
                                           uint64_t missed_day_count) {
  RepositoryReport report;
  TRY_ASSIGN(const auto damaged_pack_ids, verify_indexes(repository, report));
  TRY_ASSIGN(const auto volume_ids, repository.get_catalog().list_volume_ids());
  for (const uint64_t volume_id : volume_ids) {
    if (!is_due_today(volume_id, period_days, missed_day_count)) continue;
    TRY_ASSIGN(History history, repository.get_catalog().list_volume_dumps(volume_id));
    TRY(verify_history(repository, std::move(history), damaged_pack_ids, report));
  }
  return report;
}

}  // namespace cellfs::maintenance
