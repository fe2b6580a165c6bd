// The metrics, problems and reports of a ControllerHost.
#include "fileserver/controller/controller_host.h"
#include "fileserver/volumes/volume_status.h"
#include "volume/size_estimate.h"

namespace cellfs::fileserver {

void ControllerHost::collect_status(pb::ServerStatus& status) const {
  const std::string& server = context_.self.name;
  const bool has_current_entries = location_.get_current_time() != TimePoint{};
  size_t protected_count = 0;
  size_t copy_count = 0;
  size_t pending_copy_count = 0;
  VolumeList unprotected;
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
  }
  add_metric(status, "cellfs_standby_volumes", protected_count, {{"state", "in_sync"}});
  add_metric(status, "cellfs_standby_volumes", unprotected.size(), {{"state", "out_of_sync"}});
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
}

void ControllerHost::share_cost(VolumeId id, uint64_t cost) {
  const ControlledVolume* const volume = find_volume(id);
  if (volume && volume->mirror_link) volume->mirror_link->add_cost(id, cost);
}

void ControllerHost::add_fills(pb::ReportLoad::Request& report) const {
  constexpr size_t kMaxFillCount = 512;
  struct Fill {
    bool is_failing = false;
    double load = 0;
    Duration failure_duration{};
    const LocalVolume* local = nullptr;
  };
  const TimePoint now = Clock::now();
  std::vector<Fill> fills;
  for (const ControlledVolume* volume : filling_volumes_) {
    const LocalVolume& local = volume->local;
    if (!local.entry || !local.read_write) continue;
    const Duration failure_duration =
        volume->controller.get_failure_duration(get_fill_target(*local.entry), now);
    fills.push_back({failure_duration >= kMaxFailureDuration, local.read_write_load.get_load(now),
                     failure_duration, &local});
  }
  const auto reported = std::span(fills).first(std::min(fills.size(), kMaxFillCount));
  std::ranges::partial_sort(fills, fills.begin() + std::ssize(reported), std::greater(),
                            [](const Fill& fill) { return std::pair(fill.is_failing, fill.load); });
  for (const Fill& fill : reported) {
    pb::FillReport& described = *report.add_fills();
    described.set_volume_id(std::to_underlying(fill.local->id));
    described.set_stored_bytes(
        volume::estimate_stored_bytes(fill.local->read_write.volume->get_info().usage));
    described.set_load(static_cast<uint64_t>(fill.load));
    described.set_target_server(get_fill_target(*fill.local->entry));
    described.set_failure_ms(to_milliseconds(fill.failure_duration));
  }
  report.set_fills_next_standby(true);
}

}  // namespace cellfs::fileserver
