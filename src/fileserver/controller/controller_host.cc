// When a ControllerHost steps a controller, and what it observes.
#include "fileserver/controller/controller_host.h"

#include <algorithm>
#include <iterator>

#include "base/thread_priority.h"
#include "fileserver/standby/fill.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kMinStallDuration = 500ms;
constexpr size_t kStepBatchSize = 256;  // Between two polls of the loop.
constexpr size_t kResyncBatchSize = 16;

MirrorStatus describe_mirror(const MirroredVolume& mirrored, const LocalVolume& local) {
  if (mirrored.get_mirror().has_failed() || mirrored.stream->is_overdue ||
      local.read_write.volume != mirrored.copy.volume) {
    return MirrorStatus::kFailed;
  }
  return mirrored.get_mirror().is_in_sync() ? MirrorStatus::kInSync : MirrorStatus::kCatchingUp;
}

}  // namespace

ControllerHost::ControllerHost(Context& context, LocationLink& location,
                               rpc::Credentials credentials)
    : context_(context),
      location_(location),
      shipper_(mirror_thread_.get_loop(), std::move(credentials),
               [this](VolumeId id) { context_.loop.post([this, id] { schedule_volume(id); }); }) {
  context.standbys = this;
  // Admitted mutations must not wait for a CPU behind the loops, which only add more of them.
  mirror_thread_.get_loop().post([] { set_thread_priority(ThreadPriority::kHigh); });
}

void ControllerHost::start() {
  context_.volumes.set_publication_observer([this](VolumeId id) { schedule_volume(id); });
  context_.claims.add_observer([this](const ClaimGrant& grant, bool has_ended) {
    ControlledVolume* const volume = find_volume(grant.request.volume);
    if (volume && has_ended && grant.request.blocks_mutations)
      context_.loop.defer([this, volume] { deliver_event(*volume, ClaimEnded()); });
  });
  entries_.start([this](LocalVolume& local) {
    schedule_volume(volumes_.try_emplace(local.id, context_, local).first->second);
  });
  jobs_.start();
}

ControllerHost::ControlledVolume* ControllerHost::find_volume(VolumeId id) {
  const auto found = volumes_.find(id);
  return found == volumes_.end() ? nullptr : &found->second;
}

void ControllerHost::schedule_volume(VolumeId id) {
  if (ControlledVolume* const volume = find_volume(id)) schedule_volume(*volume);
}

void ControllerHost::schedule_volume(ControlledVolume& volume) {
  if (std::exchange(volume.is_scheduled, true)) return;
  scheduled_volumes_.push_back(&volume);
  if (scheduled_volumes_.size() == 1) context_.loop.defer([this] { step_scheduled_volumes(); });
}

void ControllerHost::step_scheduled_volumes() {
  for (size_t count = 0; count < kStepBatchSize && !scheduled_volumes_.empty(); ++count) {
    ControlledVolume& volume = *scheduled_volumes_.front();
    volume.is_scheduled = false;
    deliver_event(volume, ObservationChanged());
    scheduled_volumes_.pop_front();
  }
  if (!scheduled_volumes_.empty()) context_.loop.defer([this] { step_scheduled_volumes(); });
}

void ControllerHost::deliver_event(ControlledVolume& volume, Event event) {
  volume.events.push_back(std::move(event));
  if (volume.events.size() > 1) return;
  for (size_t index = 0; index < volume.events.size(); ++index) {
    update_fill_link(volume);
    const Decision decision = volume.controller.step(volume.events[index], observe_volume(volume));
    for (const Action& action : decision.actions) start_action(volume, action);
    if (decision.wake_time == TimePoint::max()) {
      volume.timer.cancel();
    } else if (decision.wake_time != volume.timer.get_expiry_time()) {
      volume.timer.start_at(decision.wake_time, [this, &volume] { schedule_volume(volume); });
    }
  }
  volume.events = std::vector<Event>();
  jobs_.report_release(volume.local);
  volume.stepped.notify_all(context_.loop);
}

void ControllerHost::advance_time(TimePoint now) {
  if (now - std::exchange(last_time_, now) > kMinStallDuration) resume_time_ = now;
  log_.advance_time(now);
  for (const auto& link : links_.list_links()) link->check_lease(now);
  if (now >= resume_time_ + kStandbyLeaseDuration && grantors_.poll_primaries(now)) {
    for (auto& [id, volume] : volumes_) {
      if (volume.local.standby && now >= get_silence_time(id, now)) schedule_volume(volume);
    }
  }
  if (std::string conditions = summarize_conditions(now); conditions != conditions_) {
    conditions_ = std::move(conditions);
    for (auto& [id, volume] : volumes_) schedule_volume(volume);
  }
  // Finds what changes without a notification, such as the end of a client's hold on a release.
  auto next = volumes_.upper_bound(last_resynced_id_);
  for (size_t count = 0; count < kResyncBatchSize && next != volumes_.end(); ++count, ++next) {
    last_resynced_id_ = next->first;
    schedule_volume(next->second);
  }
  if (next == volumes_.end()) last_resynced_id_ = {};
}

// What the observations of many volumes have in common.
std::string ControllerHost::summarize_conditions(TimePoint now) {
  std::string summary = fmt::format(
      "{} {} {} {} {} {}", entries_.get_vouch_generation(), entries_.awaits_reported_entries(),
      context_.peers.get_retired_count(), context_.opening_partition_count,
      context_.closed_partition_count, now >= resume_time_ + kStandbyLeaseDuration);
  const auto output = std::back_inserter(summary);
  for (const std::string& server : context_.peers.get_stopping_servers())
    fmt::format_to(output, " {}", server);
  bool has_stalled_disk = false;
  for (const ServedPartition* partition : context_.volumes.get_partitions()) {
    has_stalled_disk |= partition->is_stalled();
    fmt::format_to(output, " {:d}{:d}{:d}", partition->check_usable().has_value(),
                   partition->is_stalled(), partition->is_nearly_full());
  }
  for (const auto& link : links_.list_links()) {
    const Duration stall = link->get_stall_duration();
    if (stall >= kMaxStandbyStallDuration || (stall > 0s && has_stalled_disk))
      fmt::format_to(output, " {}", link->get_id());
  }
  return summary;
}

void ControllerHost::update_fill_link(ControlledVolume& volume) {
  const LocalVolume& local = volume.local;
  const bool is_primary = local.read_write && local.entry &&
                          local.entry->server() == context_.self.name &&
                          location_.get_current_time() != TimePoint{};
  if (is_primary && !get_fill_target(*local.entry).empty()) {
    volume.fill_link = links_.get_link(get_fill_target(*local.entry));
    if (!volume.fill_link->has_lease()) volume.fill_link->await_lease(local.id);
    filling_volumes_.insert(&volume);
  } else if (std::exchange(volume.fill_link, nullptr)) {
    filling_volumes_.erase(&volume);
  }
}

Observation ControllerHost::observe_volume(ControlledVolume& volume) {
  const LocalVolume& local = volume.local;
  const pb::VolumeEntry* const entry = local.entry.get();
  const LocalVolumeStatus local_status = jobs_.collect_local_status(local);
  Observation observation{
      .now = Clock::now(),
      .entry = entry,
      .confirmation_time = location_.get_current_time(),
      .vouch_generation = entries_.get_vouch_generation(),
      .is_imported = local_status.is_unlisted || (entry && entry->exported_incarnation() != 0),
      .is_saving_entry = location_.get_cache().is_saving(local.id),
      .is_returning_entries = entries_.awaits_reported_entries(),
      .has_fill_lease = volume.fill_link && volume.fill_link->has_lease(),
      .has_fill_permit = fill_queue_.has_permit(local.id),
      .demand = volume.demands.empty() ? JobDemand::kNone : *volume.demands.rbegin(),
      .job_step = jobs_.plan_step(local, local_status, /*is_replica=*/false),
      .replica_step = jobs_.plan_step(local, local_status, /*is_replica=*/true),
      .transfer_count = local.transfer_count};
  if (local.read_write) {
    observation.read_write = describe_copy(local, *local_status.read_write, local.read_write);
    observation.needs_base_space =
        observation.read_write->is_disk_full && needs_standby_base_space(local.read_write);
    // If both stop, the standby can still take over after the next start.
    const std::set<std::string>& stopping = context_.peers.get_stopping_servers();
    observation.is_peer_stopping = entry && stopping.contains(entry->standby().server()) &&
                                   !stopping.contains(context_.self.name);
  }
  if (volume.mirrored) {
    observation.mirror = describe_mirror(*volume.mirrored, local);
    observation.has_lease = volume.mirror_link->has_lease();
    observation.peer_stall_duration =
        volume.mirror_link->get_stall_duration(volume.mirrored->standby_store.store_id());
  }
  if (local.standby) {
    observation.standby = describe_copy(local, *local_status.standby, local.standby);
    observation.standby->is_disk_stalled = copies_.has_stalled_copy(local);
    observation.is_proven_by_runtime_directory = local.standby.partition->is_proven_current_since(
        local_status.standby->state.paired_start_position());
    observation.grant_expiry = copies_.get_grantor(local.id).get_expiry();
    observation.silence_time = get_silence_time(local.id, observation.now);
    observation.is_primary_retired = entry && context_.peers.is_retired(entry->store_id());
    observation.may_evict_itself = observation.is_primary_retired && local.standby.is_usable();
  }
  return observation;
}

CopyStatus ControllerHost::describe_copy(const LocalVolume& local,
                                         const LocalCopyStatus& local_status,
                                         const StoredCopy& copy) const {
  CopyStatus status{.paired_term = local_status.state.paired_term(),
                    .store_id = local_status.store_id,
                    .is_intact = is_pairable(local_status),
                    .is_disk_stalled = copy.partition->is_stalled(),
                    .is_disk_full = copy.partition->is_nearly_full()};
  if (!local.entry) return status;
  const pb::VolumeEntry& entry = *local.entry;
  if (&copy == &local.standby) {
    const bool is_promoted = entry.server() == context_.self.name;
    status.is_peer_lost =
        !entry.has_standby() ||
        context_.peers.is_retired(is_promoted ? get_former_primary(entry).store_id()
                                              : entry.store_id());
  } else if (status.paired_term != 0) {
    const pb::StandbyEntry* const standby = find_paired_standby(entry, local_status.state);
    status.is_peer_lost = standby == nullptr || context_.peers.is_retired(standby->store_id());
  } else {
    // A job's step is about to take a superseded copy offline, or to discard a failed restore.
    status.is_intact &= local_status.get_incarnation() == entry.incarnation() &&
                        local_status.store_id == entry.store_id() &&
                        !local_status.metadata->has_staging();
  }
  return status;
}

// After a stall of this process, the silence is probably its own.
TimePoint ControllerHost::get_silence_time(VolumeId id, TimePoint now) {
  const TimePoint resume_time = now - last_time_ > kMinStallDuration ? now : resume_time_;
  return std::max(copies_.get_grantor(id).get_silence_time(), resume_time + kStandbyLeaseDuration);
}

}  // namespace cellfs::fileserver
