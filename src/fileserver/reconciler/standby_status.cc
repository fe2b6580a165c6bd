// The metrics and problems of a StandbyCoordinator.
#include "fileserver/reconciler/standby_coordinator.h"
#include "fileserver/volumes/volume_status.h"

namespace cellfs::fileserver {

void StandbyCoordinator::collect_status(pb::ServerStatus& status) const {
  const std::string& server = context_.self.name;
  const std::set<std::string> same_zone_servers = context_.peers.list_servers_in_zone_of(server);
  const bool has_current_entries = location_.get_current_time() != TimePoint{};
  size_t protected_count = 0;
  size_t copy_count = 0;
  size_t pending_copy_count = 0;
  VolumeList unprotected;
  VolumeList same_zone;
  for (const auto& [id, local] : context_.volumes.get_volumes()) {
    const pb::VolumeEntry& entry = local.entry ? *local.entry : pb::VolumeEntry::default_instance();
    const pb::StandbyEntry& standby = entry.standby();
    copy_count += static_cast<bool>(local.standby);
    // After a restart of this server, the primary has yet to notice that.
    if (local.standby && (!has_current_entries || standby.server() == server))
      pending_copy_count += !standby.is_in_sync() || !copies_.was_attached(id);
    if (!entry.has_standby() || entry.server() != server) continue;
    protected_count += standby.is_in_sync();
    if (!standby.is_in_sync()) unprotected.push_back(&local);
    if (same_zone_servers.contains(standby.server()) && entry.purge_time_ns() == 0)
      same_zone.push_back(&local);
  }
  add_metric(status, "cellfs_standby_volumes", protected_count, {{"state", "in_sync"}});
  add_metric(status, "cellfs_standby_volumes", unprotected.size(), {{"state", "out_of_sync"}});
  add_metric(status, "cellfs_same_zone_standby_volumes", same_zone.size());
  add_metric(status, "cellfs_standby_copies", copy_count);
  add_metric(status, "cellfs_pending_standby_copies", pending_copy_count);
  add_metric(status, "cellfs_standby_filled_bytes_total", copies_.get_filled_bytes());
  add_metric(status, "cellfs_standby_failovers_total", failover_count_);
  add_metric(status, "cellfs_standby_evictions_total", eviction_count_);
  add_volume_problem(
      status, unprotected, "volumes whose standby is out of sync",
      "They catch up or are rebuilt by themselves. If this lasts, start the standby's server, or "
      "add a file server with free space. If a full copy does not fit beside the "
      "old one, `cellfs volume remove-standby` and `add-standby` delete that first.");
  add_volume_problem(status, same_zone, "volumes whose standby is in their own zone",
                     "When the other zone's servers run, run `cellfs balance`, or `cellfs volume "
                     "add-standby` for one volume.");
}

}  // namespace cellfs::fileserver
