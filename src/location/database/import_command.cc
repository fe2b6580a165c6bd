// Rebuilds a lost cell's database from an export.
#include "auth/token.h"
#include "base/repeated_field.h"
#include "location/database/operations.h"
#include "location/database/placement.h"

namespace cellfs::location {
namespace {

// The lost cell may have given out further IDs after the export, and tokens still carry them.
constexpr int32_t kSkippedIdCount = 100'000;

// The incarnation and the counters follow the time, so that they exceed those of the lost cell and
// of any earlier restore from the same export.
void start_incarnation(const Transaction& transaction, const pb::DatabaseExport& part) {
  Database& database = transaction.database;
  pb::DatabaseCounters& counters = database.counters;
  const Duration time(transaction.command.time_ns());
  counters.set_cell_incarnation(
      std::max<uint64_t>({counters.cell_incarnation() + 1, part.cell_incarnation() + 1,
                          static_cast<uint64_t>(time / 1s)}));
  counters.set_generation(std::max<uint64_t>(counters.generation(), time / 1us));
  counters.set_last_job_id(std::max<uint64_t>(counters.last_job_id(), time / 1ms));
  database.token_keys = part.token_keys();
  database.token_keys.set_generation(database.allocate_generation());
}

void import_principal(Database& database, const pb::Principal& principal) {
  constexpr int32_t kMaxAutomaticId = INT32_MAX / 2;
  pb::DatabaseCounters& counters = database.counters;
  if (principal.id() > -kMaxAutomaticId && principal.id() < kMaxAutomaticId) {
    counters.set_last_user_id(std::max(counters.last_user_id(), principal.id() + kSkippedIdCount));
    counters.set_last_group_id(
        std::min(counters.last_group_id(), principal.id() - kSkippedIdCount));
  }
  store_principal(database, principal);
}

// A volume that the new cell already has, such as its root, stays where it is.
Result<> import_volume(const Transaction& transaction, pb::VolumeEntry entry) {
  Database& database = transaction.database;
  const pb::VolumeEntry* existing = database.volumes.find_by_id(entry.id());
  if (existing && existing->incarnation() > entry.incarnation()) return {};
  if (existing) {
    entry.clear_exported_incarnation();
  } else if (entry.exported_incarnation() == 0) {
    entry.set_exported_incarnation(entry.incarnation());
  }
  entry.set_incarnation(std::max(entry.incarnation() + 1, database.counters.cell_incarnation()));
  entry.set_store_id(existing ? existing->store_id() : 0);
  entry.clear_job();
  entry.clear_release();
  entry.clear_release_incarnation();
  entry.clear_release_snapshot_id();
  const auto replicas = std::exchange(*entry.mutable_replicas(), {});
  if (existing) {
    entry.set_server(existing->server());
  } else if (!find_file_server(database, entry.server())) {
    entry.clear_server();
    TRY_ASSIGN(*entry.mutable_server(), choose_server(transaction, entry));
  }
  for (const pb::ReplicaEntry& replica : replicas) {
    if (find_file_server(database, replica.server())) {
      entry.add_replicas()->set_server(replica.server());
    }
  }
  // A smaller cell gets as many copies as it can hold.
  std::ignore = add_automatic_replicas(transaction, entry, replicas.size() - entry.replicas_size());
  database.counters.set_last_volume_id(
      std::max(database.counters.last_volume_id(), entry.id() + kSkippedIdCount));
  store_volume(database, std::move(entry));
  return {};
}

Result<> check_import(const Transaction& transaction, const pb::DatabaseExport& part) {
  const Database& database = transaction.database;
  TRY(check_batch_size(part.volumes_size() + part.principals_size()));
  TRY(choose_server(transaction, {}));
  for (const std::string& key : part.token_keys().added_public_keys()) {
    TRY(auth::get_public_key_id(key));
  }
  const auto make_conflict_error = [](const auto& record) {
    return make_error(
        ErrorCode::kExists,
        "the name {} or the ID {} has another use in this cell: import into a new cell",
        record.name(), record.id());
  };
  for (const pb::VolumeEntry& entry : part.volumes()) {
    const pb::VolumeEntry* existing = database.volumes.find_by_id(entry.id());
    // A surviving copy can have renamed the volume since an earlier import.
    if (existing && database.counters.cell_incarnation() > 1 &&
        existing->incarnation() > entry.incarnation()) {
      continue;
    }
    if (existing != database.volumes.find_by_name(entry.name())) return make_conflict_error(entry);
    if (existing && existing->incarnation() <= entry.incarnation()) TRY(check_no_job(*existing));
  }
  for (const pb::Principal& principal : part.principals()) {
    const pb::Principal* existing = database.directory.find_by_id(principal.id());
    if (existing ? existing->name() != principal.name()
                 : !principal.is_removed() && database.directory.find_by_name(principal.name())) {
      return make_conflict_error(principal);
    }
  }
  return {};
}

}  // namespace

Reply<pb::ImportDatabase> execute(const Transaction& transaction,
                                  const pb::ImportDatabase::Request& request) {
  const pb::DatabaseExport& part = request.part();
  TRY(check_import(transaction, part));
  if (part.cell_incarnation() != 0) start_incarnation(transaction, part);
  for (const pb::Principal& principal : part.principals()) {
    import_principal(transaction.database, principal);
  }
  for (const pb::VolumeEntry& entry : part.volumes()) TRY(import_volume(transaction, entry));
  transaction.database.counters.set_is_import_complete(!request.has_more());
  transaction.database.allocate_generation();  // File servers ignore a reply without a new index.
  return {};
}

}  // namespace cellfs::location
