#include "fileserver/controller/job_runner.h"

#include "fileserver/jobs/move.h"
#include "fileserver/jobs/progress.h"
#include "fileserver/volumes/last_use.h"
#include "location_client/new_replica.h"
#include "location_client/surviving_copy.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kSupersededRetention = 20s;  // See FileService::list_releases_in_use.
constexpr Duration kProgressInterval = 1s;

pb::CopyReport make_copy_report(const LocalCopyStatus& copy, bool is_displaced) {
  const pb::VolumeMetadata& metadata = *copy.metadata;
  pb::CopyReport report;
  report.set_job_id(copy.state.job_id());
  report.set_is_removed(copy.state.is_removed());
  report.set_is_displaced(is_displaced);
  pb::VolumeEntry& volume = *report.mutable_volume();
  volume.set_id(metadata.volume().id());
  volume.set_name(metadata.volume().name());
  volume.set_incarnation(copy.get_incarnation());
  volume.set_store_id(copy.store_id);
  volume.set_purge_time_ns(copy.state.purge_time_ns());
  *volume.mutable_settings() = metadata.settings();
  volume.set_release(get_current_release(metadata));
  volume.set_release_snapshot_id(
      std::to_underlying(get_labelled_snapshot(metadata, make_release_label(volume.release()))));
  if (volume.release() != 0) {
    volume.set_release_incarnation(copy.get_incarnation());
  } else if (const auto [incarnation, release] = find_former_number(metadata); release != 0) {
    volume.set_release(release);
    volume.set_release_incarnation(incarnation);
    volume.set_release_snapshot_id(
        std::to_underlying(get_labelled_snapshot(metadata, kFormerReleaseLabel)));
  }
  return report;
}

}  // namespace

void JobRunner::start() {
  spawn_task(report_progress());
  spawn_task(store_last_use_times(context_));
}

Task<Result<>> JobRunner::run_planned_step(LocalVolume& local, Step step, bool is_replica) {
  LocalVolumeStatus local_status = collect_local_status(local);
  // An action of the same decision may have changed the copies.
  if (plan_step(local, local_status, is_replica) != step) co_return {};
  Result<> result = co_await execute_step(local, step, std::move(local_status));
  if (!result && step == Step::kCatchUp) {
    local.catch_up_problem = result.error().message;
    local.catch_up_failure_time = Clock::now();
  }
  co_return result;
}

Task<Result<>> JobRunner::execute_step(LocalVolume& local, Step step,
                                       LocalVolumeStatus local_status) {
  if (step == Step::kRetainCopy) co_return co_await retain_displaced_copy(local);
  if (step == Step::kOfferCopy) co_return co_await offer_copy(local);
  const bool is_transfer = step == Step::kRelease || step == Step::kCopyToTarget;
  const uint64_t previous_release = local.entry ? local.entry->release() : 0;
  if (is_transfer) transferring_.insert(&local);
  StepResult outcome = co_await run_step(context_, local, step, std::move(local_status));
  if (is_transfer) transferring_.erase(&local);
  CO_TRY_ASSIGN(auto completion, std::move(outcome));
  if (!completion) co_return {};
  if (step == Step::kRelease && !completion->has_error()) {
    entries_.get_volume(local.id).last_release = {
        completion->job_id(), client::get_next_release(previous_release, *completion)};
  }

  // The step has returned, and so has released its claims.
  const uint64_t reported_generation = local.entry ? local.entry->generation() : 0;
  const pb::VolumeResult result = co_await link_.report_completion(*completion);
  if (!result.has_error())
    entries_.apply_entry(local.id, result.has_volume() ? &result.volume() : nullptr);
  // Otherwise the job has ended, or is one of a lost database. Only the poll can tell a volume that
  // has left this server from one that the imported database has yet to adopt. An entry that
  // has returned after a vouch needs the report again.
  const auto has_returned = [&] {
    return local.entry->pre_recovery_generation() != 0 &&
           local.entry->generation() > reported_generation;
  };
  while (local.entry && local.entry->job().id() == completion->job_id() && !has_returned())
    co_await entries_.get_volume(local.id).changed.wait_until(context_.loop);
  co_return {};
}

Task<Result<>> JobRunner::retain_displaced_copy(LocalVolume& local) {
  const StoredCopy copy = local.find_displaced_copy();
  const pb::VolumeResult result =
      co_await link_.report_copy(make_copy_report(copy.get_status(), /*is_displaced=*/true));
  CO_TRY(co_await context_.volumes.reassign_copy(local, copy, result.volume()));
  entries_.apply_entry(VolumeId{result.volume().id()}, &result.volume());
  co_return {};
}

// False if clients may have cached later versions or releases: the disk may be rolled back, the
// standby promoted, or a release committed without this copy's knowledge.
bool JobRunner::can_keep_incarnation(const LocalVolume& local) const {
  const StoredCopy& copy = local.read_write;
  const TrackedVolume& tracked = entries_.get_volume(local.id);
  const pb::CopyState state = copy.get_state();
  const bool is_verified = copy.partition->is_proven_current() ||
                           tracked.verified_store_id == copy.partition->get_store_id() ||
                           (local.received_job_id != 0 && local.received_job_id == state.job_id());
  const bool is_only_primary =
      state.paired_term() == 0 ||
      (local.entry && local.entry->unpromoted_term() == state.paired_term()) ||
      (local.standby_lease_expiry && Clock::now() < local.standby_lease_expiry->load());
  LabelChanges job_labels = list_labels(*copy.get_metadata(), kJobLabelPrefix);
  job_labels.erase(make_job_label(tracked.accounted_job_id));
  job_labels.erase(make_job_label(tracked.last_release.job_id));
  return is_verified && is_only_primary && job_labels.empty();
}

Task<Result<>> JobRunner::offer_copy(LocalVolume& local) {
  pb::CopyReport report = make_copy_report(local.read_write.get_status(), /*is_displaced=*/false);
  report.set_keeps_incarnation(can_keep_incarnation(local));
  // Read-only copies may already serve this release, so its number must keep its snapshot.
  const auto [job_id, release] = entries_.get_volume(local.id).last_release;
  const SnapshotId snapshot =
      get_labelled_snapshot(*local.read_write.get_metadata(), make_job_label(job_id));
  if (report.keeps_incarnation() && snapshot != SnapshotId{}) {
    pb::VolumeEntry& volume = *report.mutable_volume();
    volume.set_release(release);
    volume.set_release_snapshot_id(std::to_underlying(snapshot));
    volume.set_release_incarnation(volume.incarnation());
  }
  const pb::VolumeResult result = co_await link_.report_copy(std::move(report));
  entries_.apply_entry(local.id, result.has_volume() ? &result.volume() : nullptr);
  co_return {};
}

Step JobRunner::plan_step(const LocalVolume& local, const LocalVolumeStatus& local_status,
                          bool is_replica) const {
  const std::string& server = context_.self.name;
  if (is_replica) return plan_replica_step(server, local.entry.get(), local_status);
  // A lagging member could show a job that an earlier process has finished.
  if (link_.get_current_time() == TimePoint{}) {
    const bool has_handed_off = local.entry && local.read_write.is_usable() &&
                                local.read_write.is_handed_off() &&
                                local.read_write.get_state().job_id() == local.entry->job().id();
    return has_handed_off ? Step::kRepeatHandoff : Step::kNone;
  }
  if (is_awaiting_partition(local)) return Step::kNone;
  return plan_volume_step(server, local.entry.get(), local_status);
}

// An earlier process may have done the job's work on a partition that is not open yet.
bool JobRunner::is_awaiting_partition(const LocalVolume& local) const {
  if (local.read_write || !local.entry) return false;
  const pb::Job& job = local.entry->job();
  if (job.id() == 0 || job.id() > entries_.get_last_inherited_job_id()) return false;
  if (job.kind() == pb::JOB_KIND_MOVE) return awaits_move_partition(context_, *local.entry);
  return context_.opening_partition_count > 0 && !job.is_cancel_requested();
}

LocalVolumeStatus JobRunner::collect_local_status(const LocalVolume& local) const {
  const TimePoint now = Clock::now();
  LocalVolumeStatus local_status = local.get_status();
  local_status.is_claimed = context_.claims.is_claimed(local.id) || local.write_block_count > 0;
  local_status.is_restore_abandoned = now >= local.restore_deadline;
  if (local.entry && local.entry->has_job()) {
    const auto [job_id, partition] = local.uncertain_commit;
    local_status.has_uncertain_commit =
        job_id == local.entry->job().id() && !partition->is_retired();
    local_status.is_source_lost = context_.peers.is_retired(local.entry->store_id()) &&
                                  context_.volumes.are_all_stores_known();
  }
  local_status.has_displaced_copy = static_cast<bool>(local.find_displaced_copy());
  local_status.is_unlisted = entries_.get_volume(local.id).is_unlisted;
  // Clients cannot renew their holds while the read-write copy refuses calls.
  const auto awaits_renewals = [&] {
    return local.is_withheld ||
           (local.standby_lease_expiry && now >= local.standby_lease_expiry->load()) ||
           context_.files.is_in_grace_period(local.id);
  };
  if (local_status.read_write) {
    for (const auto& [label, snapshot] :
         list_labels(*local_status.read_write->metadata, kHeldLabelPrefix)) {
      if (context_.files.is_snapshot_in_use(local.id, snapshot) || awaits_renewals())
        local_status.read_write->snapshots_in_use.insert(snapshot);
    }
  }
  if (local.supersession_times.empty()) return local_status;
  const std::vector<uint64_t> held = context_.files.list_releases_in_use(local.id);
  const TimePoint hold_time =
      context_.files.get_pauses().subtract_pauses(now, kSupersededRetention);
  for (const auto& [key, time] : local.supersession_times) {
    const auto [is_replica, release] = key;
    std::optional<LocalCopyStatus>& copy =
        is_replica ? local_status.replica : local_status.read_write;
    if (copy && (hold_time - time < kSupersededRetention ||
                 std::ranges::binary_search(held, release) || (!is_replica && awaits_renewals()))) {
      copy->releases_in_use.insert(release);
    }
  }
  return local_status;
}

void JobRunner::report_release(const LocalVolume& local) {
  TrackedVolume& tracked = entries_.get_volume(local.id);
  // A cached entry may precede the removal of the copy.
  if (!local.entry || link_.get_current_time() == TimePoint{}) return;
  const uint64_t release = local.replica.is_usable() ? local.get_replica_release() : 0;
  if (std::exchange(tracked.reported_release, release) == release) return;
  for (const pb::ReplicaEntry& replica : local.entry->replicas()) {
    if (client::is_new_replica(*local.entry, replica) && release < local.entry->release()) continue;
    if (replica.server() == context_.self.name && replica.release() != release) {
      link_.report_release(local.id, release);
    }
  }
}

Task<> JobRunner::report_progress() {
  while (true) {
    co_await context_.loop.sleep_for(kProgressInterval);
    std::vector<pb::JobProgress> reports;
    for (const ClaimGrant& grant : list_restore_claims(context_)) {
      const LocalVolume& local = context_.volumes.get_volume(grant.request.volume);
      if (!local.entry) continue;
      pb::JobProgress& progress = reports.emplace_back();
      progress.set_job_id(local.entry->job().id());
      progress.set_step("receiving");
      progress.set_done_bytes(local.sent_bytes);
    }
    for (const LocalVolume* local : transferring_) {
      if (auto progress = describe_transfer(*local)) reports.push_back(*std::move(progress));
    }
    link_.report_progress(std::move(reports));
  }
}

}  // namespace cellfs::fileserver
