#include "maintenance/database_backup.h"

#include <set>

#include "base/checksum.h"
#include "base/repeated_field.h"
#include "maintenance/dump_writer.h"

namespace cellfs::maintenance {
namespace {

Result<uint64_t> write_database(const Repository& repository, const std::string& bytes) {
  pb::DumpEntry entry;
  entry.set_volume_id(kDatabaseVolumeId);
  entry.set_state_id(compute_checksum(bytes));
  TRY_ASSIGN(const History history, repository.get_catalog().list_volume_dumps(kDatabaseVolumeId));
  if (!history.empty() && history.back().state_id() == entry.state_id() &&
      !history.back().is_unreadable()) {
    return 0;
  }
  entry.set_time_ns(choose_dump_time(history, entry, get_wall_time_ns()));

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

Task<Result<>> check_not_awaiting_restore(Tool& tool, const Repository& repository,
                                          const pb::DatabaseExport& database) {
  if (database.volumes_size() > 1) co_return {};  // A new cell has only its root volume.
  const auto stored =
      co_await tool.run_on_worker([&] { return read_database(repository, INT64_MAX); });
  if (!stored || stored->cell_incarnation() < database.cell_incarnation()) co_return {};
  CO_TRY_ASSIGN(const auto listing, co_await tool.get_location().list_servers(
                                        client::Consistency::kAnyMember, tool.get_deadline()));
  // Within one database, generations only rise and principals are never erased.
  const auto has_later_generation = [&](const pb::VolumeEntry& entry) {
    return entry.generation() > listing.freshness().applied_index();
  };
  if (stored->principals_size() <= database.principals_size() &&
      std::none_of(stored->volumes().begin(), stored->volumes().end(), has_later_generation)) {
    co_return {};
  }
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
                                        const pb::DatabaseExport& database) {
  co_return co_await tool.run_on_worker(
      [&] { return write_database(repository, database.SerializeAsString()); });
}

}  // namespace cellfs::maintenance
