#include "location/database/operations.h"

#include "base/clock.h"
#include "base/repeated_field.h"
#include "location/database/placement.h"
#include "location_client/surviving_copy.h"

namespace cellfs::location {
namespace {

constexpr Duration kRemovalRetryDelay = 1h;

// With `store_id` 0, whether all of the server's stores are. A removed server has none.
bool is_store_lost(const Database& database, const std::string& server, uint64_t store_id) {
  if (!database.servers.contains(server)) return true;
  const auto& stores = database.get_server(server).stores();
  if (store_id == 0) return std::ranges::all_of(stores, &pb::StoreEntry::is_retired);
  const pb::StoreEntry* store = find_element(stores, store_id, &pb::StoreEntry::store_id);
  return store != nullptr && store->is_retired();
}

void record_job_result(pb::VolumeEntry& entry, pb::JobCompletion& completion) {
  const pb::Job& job = entry.job();
  if (job.kind() == pb::JOB_KIND_RELEASE) {
    entry.set_release(client::get_next_release(entry.release(), completion));
    // After `location vouch`, the database can also lack a restore.
    entry.set_incarnation(std::max(entry.incarnation(), completion.incarnation()));
    entry.set_release_snapshot_id(completion.snapshot_id());
    entry.set_release_incarnation(entry.incarnation());
    completion.set_release(entry.release());
    return;
  }
  if (job.kind() == pb::JOB_KIND_MOVE && job.server() != entry.server())
    return;  // The move's target was promoted as the standby.
  entry.clear_promoted_term();
  entry.clear_home_server();
  if (completion.store_id() != 0) entry.set_store_id(completion.store_id());
  if (job.kind() == pb::JOB_KIND_MOVE) entry.set_server(job.target_server());
  if (job.kind() == pb::JOB_KIND_RESTORE) {
    entry.clear_lost_server();
    entry.set_incarnation(completion.incarnation() != 0
                              ? std::max(completion.incarnation(), entry.incarnation())
                              : entry.incarnation() + 1);
  }
}

}  // namespace

Result<> check_batch_size(size_t item_count) {
  if (item_count <= kMaxBatchSize) return {};
  return make_error(ErrorCode::kTooLarge, "the request has {} items; the limit is {}", item_count,
                    kMaxBatchSize);
}

bool is_other_database(const Database& database, uint64_t database_id) {
  return database_id != 0 && database_id != database.counters.database_id();
}

Result<pb::VolumeEntry> copy_volume(const Database& database, uint64_t id) {
  const pb::VolumeEntry* entry = database.volumes.find_by_id(id);
  if (entry && entry->purge_time_ns() == 0) return *entry;
  return make_error(ErrorCode::kNoSuchVolume, "no such volume: {}", id);
}

Result<> check_expected_name(const pb::VolumeEntry& entry, const std::string& expected_name) {
  if (expected_name.empty() || expected_name == entry.name()) return {};
  return make_error(ErrorCode::kStale, "volume {} was renamed to {} meanwhile", expected_name,
                    entry.name());
}

const pb::VolumeEntry& store_volume(Database& database, pb::VolumeEntry entry) {
  if (entry.job().is_handover() && !entry.standby().is_in_sync()) {
    const uint64_t id = entry.id();
    fail_job(database, std::move(entry),
             make_error(ErrorCode::kUnavailable, "the standby is no longer in sync"));
    return *database.volumes.find_by_id(id);
  }
  entry.set_generation(database.allocate_generation());
  entry.clear_pre_recovery_generation();
  return database.volumes.put(std::move(entry));
}

const pb::VolumeEntry& store_automatic_change(const Transaction& transaction,
                                              pb::VolumeEntry entry) {
  Database& database = transaction.database;
  const uint64_t generation = client::get_original_generation(entry);
  const auto& gaps = database.counters.generation_gaps();
  const uint64_t min_current_generation =
      gaps.empty() ? database.counters.vouch_generation() : gaps.rbegin()->next_generation();
  const bool may_be_obsolete =
      transaction.awaits_lost_entries() && generation < min_current_generation;
  entry.set_pre_recovery_generation(may_be_obsolete ? generation : 0);
  entry.set_generation(database.allocate_generation());
  return database.volumes.put(std::move(entry));
}

void add_configured_replica(pb::VolumeEntry& entry, const std::string& server) {
  auto* replica = find_element(*entry.mutable_replicas(), server, &pb::ReplicaEntry::server);
  if (!replica) {
    for (pb::ReplicaEntry& other : *entry.mutable_replicas()) {
      if (other.replaced_server() == server) other.clear_replaced_server();  // Of an earlier copy.
    }
    replica = entry.add_replicas();
  }
  replica->set_server(server);
  replica->clear_is_temporary();
  replica->clear_fill_server();
  replica->clear_replaced_server();
}

void remove_replica(pb::VolumeEntry& entry, const std::string& server) {
  auto& replicas = *entry.mutable_replicas();
  const pb::ReplicaEntry* removed = find_element(replicas, server, &pb::ReplicaEntry::server);
  if (!removed) return;
  if (auto* replacement = find_element(replicas, server, &pb::ReplicaEntry::replaced_server))
    replacement->set_replaced_server(removed->replaced_server());
  erase_elements(replicas, [&](const auto& replica) { return replica.server() == server; });
}

Result<> add_automatic_replicas(const Transaction& transaction, pb::VolumeEntry& entry,
                                size_t count) {
  for (; count > 0; --count) {
    TRY_ASSIGN(const std::string server, choose_server(transaction, entry));
    add_configured_replica(entry, server);
  }
  return {};
}

void store_principal(Database& database, pb::Principal principal) {
  principal.set_generation(database.allocate_generation());
  principal.clear_pre_recovery_generation();
  database.directory.put(std::move(principal));
}

Result<const pb::ServerEntry*> find_file_server(const Database& database, const std::string& name) {
  const auto position = database.servers.find(name);
  if (position != database.servers.end() && position->second.kind() == pb::SERVER_KIND_FILE) {
    return &position->second;
  }
  return make_error(ErrorCode::kNotFound, "no such file server: {}", name);
}

bool is_unresponsive(const Transaction& transaction, const std::string& server) {
  return find_element(transaction.command.unresponsive_servers(), server) != nullptr;
}

bool has_orphaned_job(const Database& database, const pb::VolumeEntry& entry) {
  const pb::Job& job = entry.job();
  // The target of a move may already serve the volume.
  return is_store_lost(database, entry.server(), entry.store_id()) &&
         (job.kind() != pb::JOB_KIND_MOVE ||
          is_store_lost(database, job.target_server(), job.target_store_id()));
}

bool has_lost_store(const Database& database, const pb::VolumeEntry& entry) {
  if (entry.store_id() == 0) return !entry.has_job();  // Imported, and not yet restored.
  return is_store_lost(database, entry.server(), entry.store_id());
}

Result<> check_store_is_lost(const Database& database, const pb::VolumeEntry& entry) {
  if (has_lost_store(database, entry)) return {};
  return make_error(ErrorCode::kConflict,
                    "{} may still serve volume {}: move the volume, or retire its store with "
                    "`cellfs partition retire`",
                    entry.server(), entry.name());
}

Result<> check_no_job(const pb::VolumeEntry& entry) {
  if (!entry.has_job()) return {};
  auto conflict =
      make_error(ErrorCode::kConflict, "volume {0} has job {1}; see `cellfs job show {1}`",
                 entry.name(), entry.job().id());
  conflict.error().detail = entry.job().SerializeAsString();
  return conflict;
}

pb::Job& attach_job(const Transaction& transaction, pb::VolumeEntry& entry, pb::JobKind kind) {
  pb::DatabaseCounters& counters = transaction.database.counters;
  counters.set_last_job_id(counters.last_job_id() + 1);
  pb::Job& job = *entry.mutable_job();
  job.set_id(counters.last_job_id());
  job.set_kind(kind);
  job.set_server(entry.server());
  job.set_start_time_ns(transaction.command.time_ns());
  entry.clear_exported_incarnation();
  entry.clear_superseded_store_ids();
  entry.clear_unpromoted_term();
  return job;
}

void end_job(Database& database, pb::VolumeEntry entry, pb::JobCompletion completion) {
  const pb::Job& job = entry.job();
  completion.set_job_id(job.id());
  completion.set_volume_id(entry.id());
  completion.set_replaced_volume_name(job.replaced_volume_name());
  database.job_progress.erase(job.id());
  const bool is_removal = job.kind() == pb::JOB_KIND_REMOVE;
  if (completion.has_error() ? job.creates_volume() : is_removal) {
    database.volumes.erase(entry.id(), database.allocate_generation());
  } else {
    if (!completion.has_error()) record_job_result(entry, completion);
    // A move to the standby's server exchanges the two.
    if (entry.standby().server() == entry.server()) assign_standby(database, entry, job.server());
    if (!completion.has_error() && entry.former_standby().server() == entry.server())
      entry.clear_former_standby();
    if (is_removal) schedule_purge(database, entry, kRemovalRetryDelay);
    entry.clear_job();
    store_volume(database, std::move(entry));
  }
  database.ended_jobs.add(std::move(completion));
}

void fail_job(Database& database, pb::VolumeEntry entry, const std::unexpected<Error>& error) {
  pb::JobCompletion completion;
  *completion.mutable_error() = to_proto(error.error());
  end_job(database, std::move(entry), std::move(completion));
}

void schedule_purge(const Database& database, pb::VolumeEntry& entry, Duration retention) {
  entry.set_purge_time_ns(database.counters.last_time_ns() + retention.count());
  entry.set_purge_elapsed_ns(database.counters.elapsed_ns() + retention.count());
}

pb::VolumeEntry start_removal(const Transaction& transaction, pb::VolumeEntry entry,
                              bool is_automatic) {
  Database& database = transaction.database;
  const bool has_contents = !has_lost_store(database, entry);
  schedule_purge(database, entry, 0s);
  attach_job(transaction, entry, pb::JOB_KIND_REMOVE);
  pb::VolumeEntry stored = is_automatic ? store_automatic_change(transaction, std::move(entry))
                                        : store_volume(database, std::move(entry));
  if (!has_contents) end_job(database, stored, {});
  return stored;
}

}  // namespace cellfs::location
