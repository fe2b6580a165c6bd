// Rebuilds a lost cell's database from an export, or continues one that has lost changes.
#include "auth/token.h"
#include "base/names.h"
#include "base/repeated_field.h"
#include "base/retention.h"
#include "location/database/operations.h"
#include "location/database/placement.h"
#include "location_client/surviving_copy.h"

namespace cellfs::location {
namespace {

// The lost cell may have given out further IDs after the export, and tokens still carry them.
constexpr int32_t kSkippedIdCount = 100'000;

// The counters and the incarnation follow the time, so that they exceed those of the lost cell and
// of any earlier restore from the same export.
void advance_counters(const Transaction& transaction) {
  pb::DatabaseCounters& counters = transaction.database.counters;
  const Duration time(transaction.command.time_ns());
  counters.set_generation(std::max<uint64_t>(counters.generation(), time / 1us));
  counters.set_last_job_id(std::max<uint64_t>(counters.last_job_id(), time / 1ms));
}

// Volume IDs follow the time too, because an earlier recovery from the same state has skipped as
// many.
void skip_volume_ids(const Transaction& transaction, uint64_t known_id) {
  pb::DatabaseCounters& counters = transaction.database.counters;
  const Duration time(transaction.has_rule_version(3) ? transaction.command.time_ns() : 0);
  counters.set_last_volume_id(std::max<uint64_t>(
      {counters.last_volume_id(), known_id + kSkippedIdCount, static_cast<uint64_t>(time / 1ms)}));
}

void skip_principal_ids(pb::DatabaseCounters& counters, int32_t known_id) {
  if (!auth::is_automatic_id(known_id)) return;
  counters.set_last_user_id(std::max(counters.last_user_id(), known_id + kSkippedIdCount));
  counters.set_last_group_id(std::min(counters.last_group_id(), known_id - kSkippedIdCount));
}

void refuse_tokens_of_lost_users(const Transaction& transaction) {
  pb::TokenKeys& keys = transaction.database.token_keys;
  keys.set_recovery_time_ns(transaction.command.time_ns());
  keys.set_generation(transaction.database.allocate_generation());
}

void start_incarnation(const Transaction& transaction, const pb::DatabaseExport& part) {
  Database& database = transaction.database;
  pb::DatabaseCounters& counters = database.counters;
  const Duration time(transaction.command.time_ns());
  counters.set_cell_incarnation(
      std::max<uint64_t>({counters.cell_incarnation() + 1, part.cell_incarnation() + 1,
                          static_cast<uint64_t>(time / 1s)}));
  advance_counters(transaction);
  counters.clear_generation_gaps();
  counters.clear_unconfirmed_servers();
  // The ACLs of surviving volumes can have the IDs that followed an earlier import.
  for (const int32_t id : {counters.reported_user_id(), counters.reported_group_id()}) {
    if (id != 0 && transaction.has_rule_version(3)) skip_principal_ids(counters, id);
  }
  database.token_keys = part.token_keys();
  refuse_tokens_of_lost_users(transaction);
  if (part.adds_standbys() || transaction.has_planner())
    counters.set_adds_standbys(part.adds_standbys());
  if (transaction.has_planner()) counters.set_enforces_standbys(part.enforces_standbys());
  for (const std::string& name : part.draining_servers()) {
    if (!find_file_server(database, name)) continue;
    pb::ServerEntry& server = database.servers.at(name);
    server.set_is_draining(true);
    // A smaller cell may have no other server for the imported volumes.
    if (!choose_server(transaction, {})) server.clear_is_draining();
    counters.set_servers_generation(database.allocate_generation());
  }
}

void import_principal(Database& database, const pb::Principal& principal) {
  skip_principal_ids(database.counters, principal.id());
  store_principal(database, principal);
}

// The root volume that the new cell has created, until an imported entry replaces it.
const pb::VolumeEntry* find_initial_root(const Database& database) {
  const pb::VolumeEntry* root = database.volumes.find_by_name(kRootVolumeName);
  const uint64_t cell_incarnation = database.counters.cell_incarnation();
  return root && (cell_incarnation <= 1 ||
                  client::get_highest_incarnation(*root) < cell_incarnation)
             ? root
             : nullptr;
}

bool is_imported(const pb::VolumeEntry& existing, const pb::VolumeEntry& exported) {
  return client::get_highest_incarnation(existing) > client::get_highest_incarnation(exported);
}

// A volume that the new cell already has, such as its root, stays where it is, unless the lost
// cell's copy has survived on another store.
Result<> import_volume(const Transaction& transaction, pb::VolumeEntry entry,
                       const pb::ImportDatabase::Request& request) {
  Database& database = transaction.database;
  const bool keeps_existing = request.keeps_existing();
  const pb::VolumeEntry* existing = database.volumes.find_by_id(entry.id());
  if (existing && is_imported(*existing, entry)) return {};
  if (const auto* holder = database.volumes.find_by_name(entry.name());
      holder && holder != existing) {
    pb::VolumeEntry initial_root = *holder;  // check_import allows no other.
    schedule_purge(database, initial_root, kRemovedVolumeRetention);
    store_volume(database, std::move(initial_root));
  }
  if (existing && !keeps_existing) {
    entry.clear_exported_incarnation();
  } else if (entry.exported_incarnation() == 0) {
    entry.set_exported_incarnation(entry.incarnation());
  }
  entry.set_incarnation(
      std::max(client::get_highest_incarnation(entry) + 1, database.counters.cell_incarnation()));
  entry.clear_skipped_incarnation();
  entry.clear_pending_name();
  entry.set_store_id(existing ? existing->store_id() : 0);
  entry.clear_job();
  if (!request.keeps_releases() || !transaction.has_rule_version(5)) {
    entry.clear_release();
    entry.clear_release_incarnation();
    entry.clear_release_snapshot_id();
  }
  erase_elements(*entry.mutable_replicas(), std::mem_fn(&pb::ReplicaEntry::is_temporary));
  const auto replicas = std::exchange(*entry.mutable_replicas(), {});
  if (existing) {
    // That server may hold the only copy, as a standby.
    if (keeps_existing && entry.has_standby() && entry.server() != existing->server())
      entry.mutable_standby()->set_server(entry.server());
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
  entry.clear_promoted_term();
  entry.clear_former_standby();
  entry.clear_next_standby_server();
  entry.clear_home_server();
  if (entry.has_standby()) {
    std::string server = entry.standby().server();
    if (server == entry.server() || !find_file_server(database, server))
      server = choose_standby_server(transaction, entry).value_or("");
    assign_standby(database, entry, server);
  }
  // A smaller cell gets as many copies as it can hold.
  std::ignore = add_automatic_replicas(transaction, entry, replicas.size() - entry.replicas_size());
  skip_volume_ids(transaction, entry.id());
  store_volume(database, std::move(entry));
  return {};
}

Result<> check_import(const Transaction& transaction, const pb::DatabaseExport& part,
                      bool keeps_existing) {
  const Database& database = transaction.database;
  const pb::VolumeEntry* initial_root = keeps_existing ? find_initial_root(database) : nullptr;
  TRY(check_batch_size(part.volumes_size() + part.principals_size()));
  if (!choose_server(transaction, {}))
    return make_error(ErrorCode::kNoSpace, "no file server has registered a usable partition");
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
    if (existing && database.counters.cell_incarnation() > 1 && is_imported(*existing, entry)) {
      continue;
    }
    // The lost cell may have given its root volume's name to another volume.
    const pb::VolumeEntry* holder = database.volumes.find_by_name(entry.name());
    if (existing != holder) {
      if ((existing ? existing : holder) != initial_root || (existing && holder))
        return make_conflict_error(entry);
      TRY(check_no_job(*initial_root));
    }
    if (existing && !is_imported(*existing, entry)) TRY(check_no_job(*existing));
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

// kExists if the database is the one that `part` was exported from.
Result<> check_cell_is_new(const Database& database, const pb::DatabaseExport& part) {
  for (const pb::VolumeEntry& exported : part.volumes()) {
    if (!database.volumes.has_ever_held(exported.id())) continue;
    // A new cell creates a root volume of its own.
    const pb::VolumeEntry* existing = database.volumes.find_by_id(exported.id());
    const bool has_exported_store = std::ranges::any_of(database.servers, [&](const auto& item) {
      return find_element(item.second.stores(), exported.store_id(), &pb::StoreEntry::store_id) !=
             nullptr;
    });
    if (existing && existing->name() == kRootVolumeName &&
        (!has_exported_store || existing->generation() < exported.generation())) {
      continue;
    }
    return make_error(ErrorCode::kExists,
                      "this cell is not new: it has used the ID {} of volume {}. Import into a new "
                      "cell, or run `cellfs backup restore-server` or `cellfs backup restore`",
                      exported.id(), exported.name());
  }
  return {};
}

// What the cell has had since its import is at least as new as any export.
pb::DatabaseExport select_unknown_records(const Database& database, pb::DatabaseExport part) {
  part.clear_cell_incarnation();
  erase_elements(*part.mutable_volumes(), [&](const pb::VolumeEntry& entry) {
    return database.volumes.has_ever_held(entry.id());
  });
  erase_elements(*part.mutable_principals(), [&](const pb::Principal& principal) {
    const pb::Principal* existing = database.directory.find_by_id(principal.id());
    return existing && existing->generation() > database.counters.import_generation() &&
           (existing->name() == principal.name() ||
            existing->name() == make_recovered_name(principal.id()));
  });
  // The export of another backup host can be from before or after a name was reused.
  for (pb::VolumeEntry& entry : *part.mutable_volumes()) {
    const pb::VolumeEntry* holder = database.volumes.find_by_name(entry.name());
    if (holder && holder != find_initial_root(database))
      entry.set_name(make_recovered_name(entry.id()));
  }
  for (pb::Principal& principal : *part.mutable_principals()) {
    if (!principal.is_removed() && !database.directory.find_by_id(principal.id()) &&
        database.directory.find_by_name(principal.name())) {
      principal.set_name(make_recovered_name(principal.id()));
    }
  }
  return part;
}

Result<> import_part(const Transaction& transaction, const pb::DatabaseExport& part,
                     const pb::ImportDatabase::Request& request, bool is_complete) {
  TRY(check_import(transaction, part, request.keeps_existing()));
  if (part.cell_incarnation() != 0) start_incarnation(transaction, part);
  for (const pb::Principal& principal : part.principals()) {
    import_principal(transaction.database, principal);
  }
  for (const pb::VolumeEntry& entry : part.volumes())
    TRY(import_volume(transaction, entry, request));
  transaction.database.counters.set_is_import_complete(is_complete);
  transaction.database.allocate_generation();  // File servers ignore a reply without a new index.
  return {};
}

}  // namespace

Reply<pb::ImportDatabase> execute(const Transaction& transaction,
                                  const pb::ImportDatabase::Request& request) {
  Database& database = transaction.database;
  pb::DatabaseCounters& counters = database.counters;
  if (request.keeps_existing() && counters.cell_incarnation() > 1) {
    TRY(import_part(transaction, select_unknown_records(database, request.part()), request,
                    counters.is_import_complete() || !request.has_more()));
    return {};
  }
  const uint64_t generation = counters.generation();
  if (request.keeps_existing()) TRY(check_cell_is_new(database, request.part()));
  TRY(import_part(transaction, request.part(), request, !request.has_more()));
  if (request.keeps_existing()) counters.set_import_generation(generation);
  return {};
}

Reply<pb::SkipLostNumbers> execute(const Transaction& transaction,
                                   const pb::SkipLostNumbers::Request& request) {
  pb::DatabaseCounters& counters = transaction.database.counters;
  if (!request.confirmed_servers().empty()) {
    erase_elements(*counters.mutable_unconfirmed_servers(), [&](const std::string& name) {
      return find_element(request.confirmed_servers(), name) != nullptr;
    });
    return {};
  }
  for (const std::string& name : request.silent_servers()) {
    if (!find_element(counters.unconfirmed_servers(), name)) counters.add_unconfirmed_servers(name);
  }
  const uint64_t previous_generation = counters.generation();
  advance_counters(transaction);
  if (request.is_precaution()) {
    pb::GenerationGap& gap = *counters.add_generation_gaps();
    gap.set_previous_generation(previous_generation);
    gap.set_next_generation(counters.generation());
  } else {
    refuse_tokens_of_lost_users(transaction);
    counters.set_vouch_generation(counters.generation());
    counters.clear_generation_gaps();
    counters.clear_unconfirmed_servers();  // Every standby now compares positions first.
  }
  if (counters.last_volume_id() != 0)  // Otherwise the root volume is still to be created.
    skip_volume_ids(transaction, counters.last_volume_id());
  counters.set_last_user_id(counters.last_user_id() + kSkippedIdCount);
  counters.set_last_group_id(counters.last_group_id() - kSkippedIdCount);
  return {};
}

}  // namespace cellfs::location
