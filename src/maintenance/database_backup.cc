#include "maintenance/database_backup.h"

#include <ranges>
#include <set>

#include "base/checksum.h"
#include "base/log.h"
#include "base/repeated_field.h"
#include "location_client/identity_calls.h"
#include "maintenance/dump_writer.h"

namespace cellfs::maintenance {
namespace {

Task<Result<pb::Freshness>> fetch_freshness(Tool& tool) {
  CO_TRY_ASSIGN(const auto listing, co_await tool.get_location().list_servers(
                                        client::Consistency::kAnyMember, tool.get_deadline()));
  co_return listing.freshness();
}

uint64_t get_last_generation(const pb::DatabaseExport& database) {
  uint64_t generation = database.token_keys().generation();
  for (const pb::VolumeEntry& entry : database.volumes())
    generation = std::max(generation, entry.generation());
  for (const pb::Principal& principal : database.principals())
    generation = std::max(generation, principal.generation());
  return generation;
}

// An empty entry if the repository has no export.
Result<pb::DumpEntry> find_last_export(const Repository& repository) {
  TRY_ASSIGN(const History history, repository.get_catalog().list_volume_dumps(kDatabaseVolumeId));
  return history.empty() ? pb::DumpEntry() : history.back();
}

// For a repository without an export. 0 if no dump records it.
Result<uint64_t> find_dumped_database_id(const Repository& repository) {
  TRY_ASSIGN(const auto volume_ids, repository.get_catalog().list_volume_ids());
  for (const uint64_t id : volume_ids) {
    TRY_ASSIGN(const History history, repository.get_catalog().list_volume_dumps(id));
    if (!history.empty() && history.back().database_id() != 0) return history.back().database_id();
  }
  return 0;
}

// The last export of the database from which that of `time_ns` was restored. Empty if there is
// none.
Result<pb::DatabaseExport> read_lost_database(const Repository& repository, int64_t time_ns) {
  TRY_ASSIGN(const History exports, repository.get_catalog().list_volume_dumps(kDatabaseVolumeId));
  const pb::DumpEntry* current = find_dump_as_of(exports, time_ns);
  if (current == nullptr) return {};
  for (const pb::DumpEntry& dump : std::span(exports.data(), current) | std::views::reverse) {
    if (dump.database_id() != current->database_id())
      return read_database(repository, dump.time_ns());
  }
  return {};
}

// For an export of release 0.1.0, which has no database_id.
Task<Result<bool>> lacks_stored_records(Tool& tool, const Repository& repository) {
  CO_TRY_ASSIGN(const pb::DatabaseExport database,
                co_await client::export_database(tool.get_location(), tool.get_deadline(10min)));
  if (database.volumes_size() > 1) co_return false;  // A new cell has only its root volume.
  const auto stored =
      co_await tool.run_on_worker([&] { return read_database(repository, INT64_MAX); });
  if (!stored) co_return false;
  CO_TRY_ASSIGN(const pb::Freshness freshness, co_await fetch_freshness(tool));
  // Within one database, generations only rise and principals are never erased.
  co_return stored->principals_size() > database.principals_size() ||
      get_last_generation(*stored) > freshness.applied_index();
}

// `applied_index` is that of the member that made the export.
Result<uint64_t> write_database(const Repository& repository, pb::DumpEntry entry,
                                uint64_t applied_index, const std::string& bytes) {
  entry.set_state_id(compute_checksum(bytes));
  TRY_ASSIGN(const pb::DumpEntry last, find_last_export(repository));
  if (last.database_id() == entry.database_id() && !last.is_unreadable()) {
    if (last.state_id() == entry.state_id()) return 0;
    // Purging a volume lowers an export's generation too, but not applied_index.
    if (std::max(entry.generation(), applied_index) < last.generation()) {
      log_warning("the location server that answers is out of date; keeping the previous export");
      return 0;
    }
  }

  PackBatcher batcher(repository);
  DumpWriter writer(batcher);
  TRY(writer.write_chunk(bytes));
  TRY(writer.finish(entry));
  TRY(batcher.flush());
  return batcher.get_committed_bytes();
}

}  // namespace

Result<pb::DatabaseExport> read_database(const Repository& repository, int64_t time_ns) {
  TRY_ASSIGN(const Chain chain, repository.find_chain_by_id(kDatabaseVolumeId, time_ns));
  TRY_ASSIGN(DumpReader reader, DumpReader::open(repository.get_pack_directory(), chain.front()));
  TRY_ASSIGN(const auto bytes, reader.read_chunk());
  pb::DatabaseExport database;
  if (!database.ParseFromString(*bytes))
    return make_error(ErrorCode::kCorrupt, "malformed dump of the location database");
  return database;
}

std::map<uint64_t, pb::VolumeEntry> list_released_volumes(const Repository& repository,
                                                          const pb::DatabaseExport& database,
                                                          int64_t time_ns) {
  // An export that precedes the end of a cell's restore lacks the releases that are still to come.
  const auto lost = read_lost_database(repository, time_ns).value_or(pb::DatabaseExport());
  std::map<uint64_t, const pb::VolumeEntry*> earlier_entries;
  for (const pb::VolumeEntry& entry : lost.volumes()) {
    if (!entry.replicas().empty() && entry.release() != 0) earlier_entries[entry.id()] = &entry;
  }
  std::map<uint64_t, pb::VolumeEntry> entries;
  for (const pb::VolumeEntry& entry : database.volumes()) {
    if (entry.replicas().empty()) continue;
    if (entry.release() == 0 && earlier_entries.contains(entry.id())) {
      entries[entry.id()] = *earlier_entries.at(entry.id());
    } else if (entry.release() != 0 || entry.exported_incarnation() != 0) {
      entries[entry.id()] = entry;
    }
  }
  return entries;
}

Result<std::vector<pb::DumpEntry>> list_unexported_volumes(const Repository& repository,
                                                           const pb::DatabaseExport& database,
                                                           int64_t time_ns) {
  Catalog& catalog = repository.get_catalog();
  TRY_ASSIGN(const History exports, catalog.list_volume_dumps(kDatabaseVolumeId));
  const pb::DumpEntry* exported = find_dump_as_of(exports, time_ns);
  TRY_ASSIGN(const auto stored_ids, catalog.list_volume_ids());
  std::set<uint64_t> ids(stored_ids.begin(), stored_ids.end());
  ids.erase(kDatabaseVolumeId);
  for (const pb::VolumeEntry& entry : database.volumes()) ids.erase(entry.id());
  std::vector<pb::DumpEntry> dumps;
  for (const uint64_t id : ids) {
    TRY_ASSIGN(const History history, catalog.list_volume_dumps(id));
    const pb::DumpEntry* dump = find_dump_as_of(history, time_ns);
    if (dump == nullptr || exported == nullptr) continue;
    const bool is_same_run =
        dump->run_number() != 0 && dump->run_number() == exported->run_number();
    if (is_same_run || is_older(*exported, *dump)) dumps.push_back(*dump);
  }
  return dumps;
}

Task<Result<uint64_t>> check_not_awaiting_restore(Tool& tool, const Repository& repository) {
  CO_TRY_ASSIGN(const pb::Freshness freshness, co_await fetch_freshness(tool));
  CO_TRY_ASSIGN(const pb::DumpEntry last,
                co_await tool.run_on_worker([&] { return find_last_export(repository); }));
  if (freshness.is_importing()) {
    co_return make_error(ErrorCode::kConflict,
                         "the location database is only partly restored: let `cellfs backup "
                         "restore-cell` finish, or repeat it");
  }
  const uint64_t database_id = freshness.database_id();
  if (freshness.cell_incarnation() > 1) co_return database_id;
  if (last.state_id() == 0) {
    CO_TRY_ASSIGN(const uint64_t stored_id,
                  co_await tool.run_on_worker([&] { return find_dumped_database_id(repository); }));
    if (stored_id == 0 || stored_id == database_id) co_return database_id;
    co_return make_error(ErrorCode::kConflict,
                         "the repository holds volumes of another cell: use another repository");
  }
  bool is_new = last.database_id() != database_id;
  if (last.database_id() == 0 || database_id == 0) {
    CO_TRY_ASSIGN(is_new, co_await lacks_stored_records(tool, repository));
  }
  if (!is_new) co_return database_id;
  co_return make_error(ErrorCode::kConflict,
                       "this cell is new, but the repository holds an earlier cell: run `cellfs "
                       "backup restore-cell`, or use another repository");
}

Task<Result<std::vector<pb::VolumeEntry>>> erase_purged_volumes(Tool& tool,
                                                                const Repository& repository,
                                                                pb::DatabaseExport& database) {
  constexpr auto kConsistency = client::Consistency::kLinearizable;
  client::LocationClient& location = tool.get_location();
  std::vector<pb::VolumeEntry> purged;
  CO_TRY_ASSIGN(const auto listing,
                co_await location.list_servers(kConsistency, tool.get_deadline()));
  if (listing.freshness().cell_incarnation() <= 1) co_return purged;
  const auto newest =
      co_await tool.run_on_worker([&] { return read_database(repository, INT64_MAX); });
  if (!newest) co_return purged;  // Its damage is a reason to restore an older export.
  CO_TRY_ASSIGN(const auto entries,
                co_await location.list_volumes(std::string(), kConsistency, tool.get_deadline()));
  std::set<uint64_t> current_ids;
  for (const pb::VolumeEntry& entry : newest->volumes()) current_ids.insert(entry.id());
  for (const pb::VolumeEntry& entry : entries) current_ids.insert(entry.id());
  const auto is_purged = [&](const pb::VolumeEntry& entry) {
    return !current_ids.contains(entry.id());
  };
  std::ranges::copy_if(database.volumes(), std::back_inserter(purged), is_purged);
  erase_elements(*database.mutable_volumes(), is_purged);
  co_return purged;
}

Task<Result<uint64_t>> back_up_database(Tool& tool, const Repository& repository,
                                        uint64_t run_number) {
  // The client can change to another member during the export.
  CO_TRY_ASSIGN(const pb::Freshness before, co_await fetch_freshness(tool));
  CO_TRY_ASSIGN(const pb::DatabaseExport database,
                co_await client::export_database(tool.get_location(), tool.get_deadline(10min)));
  CO_TRY_ASSIGN(const pb::Freshness after, co_await fetch_freshness(tool));
  pb::DumpEntry entry;
  entry.set_volume_id(kDatabaseVolumeId);
  entry.set_time_ns(get_wall_time_ns());
  entry.set_run_number(run_number);
  entry.set_database_id(before.database_id());
  entry.set_generation(get_last_generation(database));
  co_return co_await tool.run_on_worker([&] {
    return write_database(repository, entry,
                          std::min(before.applied_index(), after.applied_index()),
                          database.SerializeAsString());
  });
}

}  // namespace cellfs::maintenance
