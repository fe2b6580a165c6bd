// Entries for the read-write copies that file servers hold and the database does not know.
#include "base/names.h"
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
  if (entry.standby().server() == transaction.command.user_name())
    assign_standby(database, entry, entry.server());
  entry.set_server(transaction.command.user_name());
  entry.set_store_id(copy.store_id());
  *entry.mutable_settings() = copy.settings();
  if (!entry.replicas().empty()) {  // Only they keep a release of an earlier incarnation.
    entry.set_release(copy.release());
    entry.set_release_snapshot_id(copy.release_snapshot_id());
    entry.set_release_incarnation(copy.incarnation());
  }
  if (report.is_removed()) schedule_purge(database, entry, kRemovedVolumeRetention);
  attach_job(transaction, entry, pb::JOB_KIND_RESTORE).set_adopts_copy(true);
  database.counters.set_last_volume_id(std::max(database.counters.last_volume_id(), copy.id()));
  return &store_volume(database, std::move(entry));
}

}  // namespace

const pb::VolumeEntry* register_copy(const Transaction& transaction, const pb::CopyReport& report) {
  return report.is_displaced() ? retain_copy(transaction, report) : adopt_copy(transaction, report);
}

}  // namespace cellfs::location
