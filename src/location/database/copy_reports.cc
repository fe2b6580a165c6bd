// Entries for the read-write copies that file servers hold and the database does not know.
#include "base/names.h"
#include "base/repeated_field.h"
#include "base/retention.h"
#include "location/database/operations.h"
#include "location_client/surviving_copy.h"

namespace cellfs::location {
namespace {

const pb::VolumeEntry* retain_copy(const Transaction& transaction, const pb::CopyReport& report) {
  Database& database = transaction.database;
  const pb::VolumeEntry& copy = report.volume();
  const std::string name = fmt::format("replaced.{}.{}", copy.id(), report.job_id());
  for (const auto& [key, retained] : database.volumes.get_retained_entries()) {
    if (retained->store_id() == copy.store_id() && retained->name() == name) return retained;
  }
  if (auto successor = copy_volume(database, copy.id());
      successor && successor->job().kind() == pb::JOB_KIND_RESTORE) {
    successor->mutable_job()->set_replaced_volume_name(name);
    store_volume(database, *std::move(successor));
  }
  database.counters.set_last_volume_id(database.counters.last_volume_id() + 1);
  pb::VolumeEntry entry;
  entry.set_id(database.counters.last_volume_id());
  entry.set_name(name);
  entry.set_incarnation(copy.incarnation());
  entry.set_server(transaction.command.user_name());
  entry.set_store_id(copy.store_id());
  *entry.mutable_settings() = copy.settings();
  schedule_purge(database, entry, kRemovedVolumeRetention);
  return &store_volume(database, std::move(entry));
}

// The copy's server, name, settings and release are newer than the export's.
const pb::VolumeEntry* adopt_copy(const Transaction& transaction, const pb::CopyReport& report) {
  Database& database = transaction.database;
  const pb::VolumeEntry& copy = report.volume();
  const pb::VolumeEntry* imported = database.volumes.find_by_id(copy.id());
  const bool is_survivor =
      imported ? client::accepts_surviving_copy(*imported, copy.incarnation(), copy.store_id())
               : !database.volumes.has_ever_held(copy.id());
  if (!is_survivor) return imported;

  pb::VolumeEntry entry = imported ? *imported : pb::VolumeEntry();
  entry.set_id(copy.id());
  if (report.is_removed() || !database.volumes.find_by_name(copy.name())) {
    entry.set_name(copy.name());
  } else if (!imported) {
    entry.set_name(make_recovered_name(copy.id()));
  }
  entry.set_incarnation(std::max(
      {entry.incarnation(), copy.incarnation() + 1, database.counters.cell_incarnation()}));
  // Its open files then stay valid. But the new cell's empty root volume has used its incarnation.
  if (report.keeps_incarnation() && entry.store_id() == 0) {
    entry.set_skipped_incarnation(entry.incarnation());
    entry.set_incarnation(copy.incarnation());
  }
  if (entry.standby().server() == transaction.command.user_name())
    assign_standby(database, entry, entry.server());
  entry.set_server(transaction.command.user_name());
  entry.set_store_id(copy.store_id());
  *entry.mutable_settings() = copy.settings();
  // A copy that was rebuilt after its last release does not know it, but the import may have kept
  // it.
  const bool keeps_release = copy.release() == 0 && entry.release() != 0 &&
                             entry.release_incarnation() < copy.incarnation();
  // Commands that an earlier release logged have no release_incarnation.
  if (!keeps_release && (!entry.replicas().empty() || copy.release_incarnation() != 0)) {
    entry.set_release(copy.release());
    entry.set_release_snapshot_id(copy.release_snapshot_id());
    entry.set_release_incarnation(copy.release_incarnation() != 0 ? copy.release_incarnation()
                                                                  : copy.incarnation());
  }
  if (report.is_removed()) {
    const Duration retention(copy.purge_time_ns() - database.counters.last_time_ns());
    schedule_purge(database, entry, std::max<Duration>(retention, kRemovedVolumeRetention));
  }
  attach_job(transaction, entry, pb::JOB_KIND_RESTORE).set_adopts_copy(true);
  database.counters.set_last_volume_id(std::max(database.counters.last_volume_id(), copy.id()));
  return &store_volume(database, std::move(entry));
}

// Whether `cached` is a later state of its volume than the database has kept through a vouch.
bool is_lost_entry(const Database& database, const pb::VolumeEntry& cached) {
  if (cached.generation() >= database.counters.vouch_generation()) return false;
  const pb::VolumeEntry* stored = database.volumes.find_by_id(cached.id());
  if (!stored) return !database.volumes.has_ever_held(cached.id());
  return cached.generation() > client::get_original_generation(*stored);
}

// Keeps pre_recovery_generation, so that a later lost state of the volume can still replace the
// entry.
void rename_recovered_entry(Database& database, pb::VolumeEntry entry, const std::string& name) {
  entry.set_name(name);
  if (name == entry.pending_name()) entry.clear_pending_name();
  entry.set_generation(database.allocate_generation());
  database.volumes.put(std::move(entry));
}

// Gives `name`, if it is free, to the entry that awaits it, which in turn frees its own.
void assign_pending_names(Database& database, std::string name) {
  while (!database.volumes.find_by_name(name)) {
    const pb::VolumeEntry* entry = database.volumes.find_by_pending_name(name);
    if (!entry) return;
    const std::string pending_name = std::exchange(name, entry->name());
    rename_recovered_entry(database, *entry, pending_name);
  }
}

// Gives the returned `entry` its name, or an interim one. False if both are taken.
bool choose_name(const Transaction& transaction, pb::VolumeEntry& entry) {
  Database& database = transaction.database;
  const VolumeEntryTable& volumes = database.volumes;
  if (entry.purge_time_ns() != 0) return true;
  if (!entry.pending_name().empty())
    entry.set_name(std::exchange(*entry.mutable_pending_name(), {}));
  const pb::VolumeEntry* stored = volumes.find_by_id(entry.id());
  const pb::VolumeEntry* holder = volumes.find_by_name(entry.name());
  if (!holder || holder == stored) return true;
  if (const std::string name = make_recovered_name(holder->id());
      !holder->pending_name().empty() && !volumes.find_by_name(name)) {
    rename_recovered_entry(database, *holder, name);
    return true;
  }
  // Renaming an obsolete holder would give it a new generation, and its server would apply it.
  if (transaction.awaits_lost_entries()) entry.set_pending_name(entry.name());
  const bool has_name = stored && stored->purge_time_ns() == 0;
  entry.set_name(has_name ? stored->name() : make_recovered_name(entry.id()));
  return has_name || !volumes.find_by_name(entry.name());
}

// The stored copies follow the lost entry, so the obsolete one would take them offline.
const pb::VolumeEntry* restore_lost_entry(const Transaction& transaction, pb::VolumeEntry entry) {
  Database& database = transaction.database;
  const pb::VolumeEntry* stored = database.volumes.find_by_id(entry.id());
  const auto is_registered = [&](std::string_view server) {
    return find_file_server(database, std::string(server)).has_value();
  };
  // The server of a read-only copy may never register again. Without that copy the entry counts as
  // an earlier state, so that the whole entry can still replace it.
  const bool is_partial =
      transaction.awaits_lost_entries() &&
      erase_elements(*entry.mutable_replicas(), [&](const pb::ReplicaEntry& replica) {
        return !is_registered(replica.server());
      });
  const auto servers = list_named_servers(entry);
  const auto& jobs = database.volumes.get_entries_by_job_id();
  if (!is_lost_entry(database, entry) || !std::ranges::all_of(servers, is_registered) ||
      (std::ranges::count(servers, transaction.command.user_name()) == 0 &&
       !transaction.is_from_member()) ||
      (jobs.contains(entry.job().id()) && jobs.at(entry.job().id()) != stored)) {
    return stored;
  }
  if (!choose_name(transaction, entry)) return stored;
  const std::string previous_name = stored ? stored->name() : "";
  if (stored) database.job_progress.erase(stored->job().id());
  database.counters.set_last_volume_id(std::max(database.counters.last_volume_id(), entry.id()));
  entry.set_pre_recovery_generation(entry.generation() - (is_partial ? 1 : 0));
  entry.set_generation(database.allocate_generation());
  const pb::VolumeEntry& restored = database.volumes.put(std::move(entry));
  assign_pending_names(database, previous_name);
  return &restored;
}

const pb::VolumeEntry* restore_lost_purge(const Transaction& transaction,
                                          const pb::VolumeEntry& purged) {
  Database& database = transaction.database;
  const pb::VolumeEntry* stored = database.volumes.find_by_id(purged.id());
  if (!is_lost_entry(database, purged)) return stored;
  const uint64_t generation = database.allocate_generation();
  if (!stored) {
    // Makes is_lost_entry refuse an earlier entry that another server returns.
    database.volumes.put_dropped(transaction.command.user_name(), purged.id(), generation);
    return nullptr;
  }
  const std::string name = stored->name();
  database.job_progress.erase(stored->job().id());
  database.volumes.erase(purged.id(), generation);
  assign_pending_names(database, name);
  return nullptr;
}

}  // namespace

const pb::VolumeEntry* register_copy(const Transaction& transaction, const pb::CopyReport& report) {
  if (report.is_purged()) return restore_lost_purge(transaction, report.volume());
  if (report.is_cached_entry()) return restore_lost_entry(transaction, report.volume());
  return report.is_displaced() ? retain_copy(transaction, report) : adopt_copy(transaction, report);
}

}  // namespace cellfs::location
