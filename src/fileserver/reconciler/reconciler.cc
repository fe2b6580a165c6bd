#include "fileserver/reconciler/reconciler.h"

#include "base/log.h"
#include "fileserver/jobs/move.h"
#include "fileserver/jobs/progress.h"
#include "fileserver/volumes/last_use.h"
#include "location_client/new_replica.h"
#include "location_client/surviving_copy.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 2s;
constexpr Duration kRestoreStartTimeout = 20s;
constexpr Duration kSupersededRetention = 20s;  // See FileService::list_releases_in_use.
constexpr Duration kSweepInterval = 250ms;
constexpr size_t kSweepBatchSize = 64;
constexpr Duration kProgressInterval = 1s;

bool names_server(const pb::VolumeEntry& entry, const std::string& server) {
  return entry.server() == server || entry.job().target_server() == server ||
         entry.standby().server() == server || entry.former_standby().server() == server ||
         has_replica_on(entry, server);
}

void publish_replica_list(Context& context, const pb::VolumeEntry& entry) {
  pb::ReplicaList list;
  list.set_generation(entry.generation());
  for (const pb::ReplicaEntry& replica : entry.replicas()) {
    if (replica.is_temporary() && replica.release() == 0) continue;  // It has no data yet.
    const Result<std::string> address = context.peers.get_address(replica.server());
    if (!address) return;
    pb::ReplicaList::Replica& listed = *list.add_replicas();
    listed.set_server(replica.server());
    listed.set_address(*address);
  }
  context.table.publish_replica_list(VolumeId{entry.id()}, std::move(list));
}

std::vector<ClaimGrant> list_restore_claims(const Context& context) {
  std::vector<ClaimGrant> grants = context.claims.list_claims();
  std::erase_if(grants, [](const ClaimGrant& grant) { return grant.request.purpose != "restore"; });
  return grants;
}

pb::CopyReport make_copy_report(const CopyFacts& copy, bool is_displaced) {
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

void Reconciler::start() {
  context_.claims.add_observer([this](const ClaimGrant& grant, bool has_ended) {
    const auto found = tracked_.find(grant.request.volume);
    if (has_ended && grant.request.blocks_mutations && found != tracked_.end()) {
      schedule_volume(found->second);
    }
  });
  for (const auto& [id, record] : link_.get_cache().get_records()) {
    if (!record.entry || !record.entry->has_standby()) continue;
    LocalVolume& local = context_.volumes.get_volume(id);
    local.awaits_current_entry = true;
    context_.volumes.publish_volume(local);
  }
  const auto schedule_all = [this] {
    for (auto& [id, local] : context_.volumes.get_volumes()) {
      if (std::exchange(local.awaits_current_entry, false)) context_.volumes.publish_volume(local);
    }
    context_.table.mark_complete();
    for (auto& [id, tracked] : tracked_) schedule_volume(tracked);
  };
  link_.start({std::bind_front(&Reconciler::apply_entries, this), schedule_all});
  spawn_task(sweep_volumes());
  spawn_task(report_progress());
  spawn_task(store_last_use_times(context_));
}

void Reconciler::apply_entries(const pb::FollowVolumes::Reply& reply) {
  if (cell_incarnation_ != reply.freshness().cell_incarnation()) {
    cell_incarnation_ = reply.freshness().cell_incarnation();
    for (auto& [id, tracked] : tracked_) tracked.min_generation = 0;
    apply_cached_entries();
  }
  if (reply.vouch_generation() != 0 || vouch_generation_ != 0) report_cached_entries(reply);
  for (const uint64_t id : reply.dropped_volume_ids())
    apply_drop(VolumeId{id}, reply.freshness().applied_index());
  for (const pb::VolumeEntry& entry : reply.volumes()) apply_entry(VolumeId{entry.id()}, &entry);
  if (reply.is_import_complete() && !reply.has_more() &&
      std::exchange(imported_incarnation_, cell_incarnation_) != cell_incarnation_) {
    track_unlisted_volumes();
  }
}

// Continues from the entries of the previous process, which the database may have lost.
void Reconciler::apply_cached_entries() {
  for (const auto& [id, record] : auto(link_.get_cache().get_records()))
    apply_entry(id, record.entry.get());
}

// The database keeps those that are newer than its own, and the poll then returns them.
// It takes an entry whole only once all of its servers are registered, so each registration repeats
// the reports that name that server.
void Reconciler::report_cached_entries(const pb::FollowVolumes::Reply& reply) {
  const bool is_new_vouch =
      reply.vouch_generation() > std::exchange(vouch_generation_, reply.vouch_generation());
  if (is_new_vouch) registered_servers_.clear();
  std::vector<std::string> new_servers;
  for (const pb::ServerEntry& server : reply.servers()) {
    if (registered_servers_.insert(server.name()).second) new_servers.push_back(server.name());
  }
  if (!is_new_vouch && new_servers.empty()) return;
  for (const auto& [id, tracked] : tracked_) {
    const auto& entry = tracked.local->entry;
    if (!entry || tracked.cell_incarnation != cell_incarnation_) continue;
    const auto is_named = [&](const std::string& server) { return names_server(*entry, server); };
    if (is_new_vouch || std::ranges::any_of(new_servers, is_named))
      report_cached_entry(*entry, /*is_purged=*/false);
  }
  if (!is_new_vouch) return;
  for (const auto& [id, record] : link_.get_cache().get_records()) {
    if (!record.is_purged) continue;
    pb::VolumeEntry entry;
    entry.set_id(std::to_underlying(id));
    entry.set_generation(record.min_generation);
    report_cached_entry(std::move(entry), /*is_purged=*/true);
  }
}

void Reconciler::report_cached_entry(pb::VolumeEntry entry, bool is_purged,
                                     std::function<void(const pb::VolumeResult&)> on_result) {
  // Its return after an earlier vouch has not made it newer.
  entry.set_generation(client::get_original_generation(entry));
  if (entry.generation() >= vouch_generation_) return;
  pb::CopyReport report;
  *report.mutable_volume() = std::move(entry);
  report.set_is_cached_entry(true);
  report.set_is_purged(is_purged);
  ++pending_report_count_;
  spawn_task(link_.report_copy(std::move(report)),
             [this, on_result = std::move(on_result)](const pb::VolumeResult& result) {
               if (on_result) on_result(result);
               last_report_time_ = Clock::now();
               if (--pending_report_count_ == 0) link_.request_current_entries();
             });
}

bool Reconciler::awaits_reported_entries() const {
  return pending_report_count_ > 0 || link_.get_current_time() < last_report_time_;
}

// 0 unless the volume left this server before the last vouch, and has not returned.
uint64_t Reconciler::get_drop_generation_before_vouch(VolumeId id) const {
  const EntryCache::Record record = link_.get_cache().get_record(id);
  return !record.entry && record.min_generation < vouch_generation_ ? record.min_generation : 0;
}

// They were created or moved here after the export, or were removed volumes, which it omits.
void Reconciler::track_unlisted_volumes() {
  for (const auto& [id, local] : context_.volumes.get_volumes()) {
    TrackedVolume& tracked = tracked_[id];
    if (tracked.cell_incarnation == cell_incarnation_) continue;
    apply_entry(id, nullptr);
    tracked.min_generation = 0;
    tracked.is_unlisted = true;
  }
}

// No entry named this server at `generation`. The reply to a report can be older or newer.
void Reconciler::apply_drop(VolumeId id, uint64_t generation) {
  if (tracked_.contains(id) && generation < tracked_.at(id).min_generation) return;
  apply_entry(id, nullptr);
  if (!tracked_.contains(id)) return;
  uint64_t& min_generation = tracked_.at(id).min_generation;
  min_generation = std::max(min_generation, generation + 1);
  // The database can repeat an earlier drop after a vouch. That must not replace the lost record.
  const EntryCache::Record cached = link_.get_cache().get_record(id);
  if (cached.entry && client::get_original_generation(*cached.entry) < vouch_generation_) {
    report_cached_entry(
        *cached.entry, /*is_purged=*/false,
        std::bind_front(&Reconciler::resolve_drop, this, cached.entry, min_generation));
  } else if (get_drop_generation_before_vouch(id) == 0 && !cached.is_purged) {
    link_.get_cache().store_record(id, {min_generation, nullptr});
  }
}

// `result` answers the report of `entry`, the cached one at the time of a drop.
void Reconciler::resolve_drop(const std::shared_ptr<const pb::VolumeEntry>& entry,
                              uint64_t min_generation, const pb::VolumeResult& result) {
  const VolumeId id{entry->id()};
  if (link_.get_cache().get_record(id).entry != entry) return;
  if (result.has_volume() &&
      client::get_original_generation(result.volume()) < client::get_original_generation(*entry)) {
    // The database takes the entry only when its other servers have registered.
    tracked_.at(id).min_generation = 0;
    apply_entry(id, entry.get());
  } else if (!names_server(result.volume(), context_.self.name)) {
    link_.get_cache().store_record(id, {min_generation, nullptr});
  }
}

// The reply to a report can overtake the poll, so an entry can be obsolete.
void Reconciler::apply_entry(VolumeId id, const pb::VolumeEntry* entry) {
  const bool may_be_stored =
      context_.volumes.get_volumes().contains(id) || context_.opening_partition_count > 0;
  if (entry == nullptr && !may_be_stored) return;
  TrackedVolume& tracked = tracked_[id];
  LocalVolume& local = context_.volumes.get_volume(id);
  tracked.local = &local;
  tracked.cell_incarnation = cell_incarnation_;
  tracked.is_unlisted = false;
  const EntryCache::Record cached = link_.get_cache().get_record(id);
  tracked.min_generation = std::max(tracked.min_generation, cached.min_generation);
  if (entry != nullptr) {
    if (entry->generation() < tracked.min_generation) return;
    // This server's report of a later lost state is under way.
    if (cached.entry && entry->lost_generation() != 0 &&
        entry->lost_generation() < client::get_original_generation(*cached.entry)) {
      return;
    }
    // The volume left this server after that state, whose job must not run again.
    if (entry->lost_generation() != 0 &&
        entry->lost_generation() < get_drop_generation_before_vouch(id)) {
      return;
    }
    tracked.min_generation = entry->generation();
    if (local.read_write && local.read_write.partition->get_store_id() == entry->store_id())
      tracked.verified_store_id = entry->store_id();
    const pb::Job& job = entry->job();
    if (link_.get_current_time() == TimePoint{})
      last_inherited_job_id_ = std::max(last_inherited_job_id_, job.id());
    // An earlier process may have reported the success of an inherited release.
    if (job.kind() == pb::JOB_KIND_MOVE ||
        (job.kind() == pb::JOB_KIND_RELEASE && job.id() > last_inherited_job_id_)) {
      tracked.accounted_job_id = job.id();
    }
    if (!local.entry || local.entry->job().id() != entry->job().id()) {
      local.restore_deadline = Clock::now() + kRestoreStartTimeout;
      local.sent_bytes = 0;
      local.required_bytes = 0;
    }
  } else if (local.entry) {
    tracked.min_generation = local.entry->generation() + 1;
    // The cache has no entry of an earlier cell incarnation.
    if (cached.entry && cached.entry->job().kind() == pb::JOB_KIND_REMOVE &&
        cached.entry->server() == context_.self.name && !local.read_write) {
      link_.get_cache().store_record(id, {tracked.min_generation, nullptr, /*is_purged=*/true});
    }
  }
  local.entry = entry != nullptr && names_server(*entry, context_.self.name)
                    ? std::make_shared<pb::VolumeEntry>(*entry)
                    : nullptr;
  if (entry != nullptr) link_.get_cache().store_record(id, {entry->generation(), local.entry});
  tracked.reported_release.reset();
  if (local.entry && local.entry->job().is_cancel_requested()) {
    // A tool that waits for its input would renew the claim for ever.
    for (const ClaimGrant& grant : list_restore_claims(context_)) {
      if (grant.request.volume == id) context_.claims.release_claim(id, grant.fencing_number);
    }
  }
  if (!local.read_write || local.read_write.is_handed_off() || local.incoming ||
      find_former_release(local.entry.get(), *local.read_write.get_metadata()) != SnapshotId{}) {
    context_.volumes.publish_volume(local);
  }
  if (entry != nullptr && entry->release() != 0) publish_replica_list(context_, *entry);
  schedule_volume(tracked);
}

void Reconciler::schedule_volume(TrackedVolume& tracked) {
  context_.loop.defer([this, &tracked] {
    observer_(*tracked.local, tracked.is_unlisted);
    for (StepRunner* runner : {&tracked.read_write, &tracked.replica}) {
      if (runner->is_running) {
        runner->changed.notify();
      } else {
        spawn_task(run_steps(tracked, *runner));
      }
    }
  });
}

Task<> Reconciler::run_steps(TrackedVolume& tracked, StepRunner& runner) {
  LocalVolume& local = *tracked.local;
  runner.is_running = true;
  Duration retry_delay = kMinRetryDelay;
  for (Step step; (step = plan_step(local, runner.is_replica)) != Step::kNone;) {
    // A vouch can lose the entry from which the stored copy results.
    if (!runner.is_replica && link_.get_cache().is_saving(local.id)) {
      co_await link_.get_cache().wait_for_write();
      continue;
    }
    if (requires_current_entry(step) && !co_await confirm_step(local, runner, step)) continue;
    const auto planned_entry = local.entry;
    report_release(tracked);
    const Result<> result = co_await execute_step(local, step);
    if (!result && step == Step::kCatchUp) {
      local.catch_up_problem = result.error().message;
      local.catch_up_failure_time = Clock::now();
    }
    if (!result && retry_delay < kMaxRetryDelay) {
      log_warning("volume {}: {}", local.get_name(), result.error().message);
    }
    if (local.entry == planned_entry && (!result || plan_step(local, runner.is_replica) == step)) {
      co_await runner.changed.wait_for(context_.loop, retry_delay);
      retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
    }
  }
  report_release(tracked);
  runner.is_running = false;
}

// Waits for entries that are newer than the local state. False if the plan changes meanwhile.
Task<bool> Reconciler::confirm_step(const LocalVolume& local, StepRunner& runner, Step step) {
  // Until the database has the cached entries, it can repeat a drop that one of them has undone.
  if (pending_report_count_ > 0) {
    co_await runner.changed.wait_for(context_.loop, 100ms);
    co_return false;
  }
  const TimePoint start_time = Clock::now();
  const uint64_t transfer_count = local.transfer_count;
  link_.request_current_entries();
  do {
    co_await runner.changed.wait_for(context_.loop, 100ms);
    if (local.transfer_count != transfer_count || plan_step(local, runner.is_replica) != step) {
      co_return false;
    }
  } while (link_.get_current_time() < start_time);
  co_return true;
}

Task<Result<>> Reconciler::execute_step(LocalVolume& local, Step step) {
  if (step == Step::kRetainCopy) co_return co_await retain_displaced_copy(local);
  if (step == Step::kOfferCopy) co_return co_await offer_copy(local);
  const bool is_transfer = step == Step::kRelease || step == Step::kCopyToTarget;
  const uint64_t previous_release = local.entry ? local.entry->release() : 0;
  if (is_transfer) transferring_.insert(&local);
  StepResult outcome = co_await run_step(context_, local, step, collect_facts(local));
  if (is_transfer) transferring_.erase(&local);
  CO_TRY_ASSIGN(auto completion, std::move(outcome));
  if (!completion) co_return {};
  if (step == Step::kRelease && !completion->has_error()) {
    tracked_.at(local.id).last_release = {completion->job_id(),
                                          client::get_next_release(previous_release, *completion)};
  }

  // The step has returned, and so has released its claims.
  const uint64_t reported_generation = local.entry ? local.entry->generation() : 0;
  const pb::VolumeResult result = co_await link_.report_completion(*completion);
  if (!result.has_error()) apply_entry(local.id, result.has_volume() ? &result.volume() : nullptr);
  // Otherwise the job has ended, or is one of a lost database. Only the poll can tell a volume that
  // has left this server from one that the imported database has yet to adopt. An entry that
  // has returned after a vouch needs the report again.
  const auto has_returned = [&] {
    return local.entry->lost_generation() != 0 && local.entry->generation() > reported_generation;
  };
  while (local.entry && local.entry->job().id() == completion->job_id() && !has_returned())
    co_await tracked_.at(local.id).read_write.changed.wait_for(context_.loop, kMaxRetryDelay);
  co_return {};
}

Task<Result<>> Reconciler::retain_displaced_copy(LocalVolume& local) {
  const StoredCopy copy = local.find_displaced_copy();
  const pb::VolumeResult result =
      co_await link_.report_copy(make_copy_report(copy.get_facts(), /*is_displaced=*/true));
  CO_TRY(co_await context_.volumes.reassign_copy(local, copy, result.volume()));
  apply_entry(VolumeId{result.volume().id()}, &result.volume());
  co_return {};
}

// False if clients may have cached later versions or releases: the disk may be rolled back, the
// standby promoted, or a release committed without this copy's knowledge.
bool Reconciler::can_keep_incarnation(const LocalVolume& local) const {
  const StoredCopy& copy = local.read_write;
  const TrackedVolume& tracked = tracked_.at(local.id);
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

Task<Result<>> Reconciler::offer_copy(LocalVolume& local) {
  pb::CopyReport report = make_copy_report(local.read_write.get_facts(), /*is_displaced=*/false);
  report.set_keeps_incarnation(can_keep_incarnation(local));
  // Read-only copies may already serve this release, so its number must keep its snapshot.
  const auto [job_id, release] = tracked_.at(local.id).last_release;
  const SnapshotId snapshot =
      get_labelled_snapshot(*local.read_write.get_metadata(), make_job_label(job_id));
  if (report.keeps_incarnation() && snapshot != SnapshotId{}) {
    pb::VolumeEntry& volume = *report.mutable_volume();
    volume.set_release(release);
    volume.set_release_snapshot_id(std::to_underlying(snapshot));
    volume.set_release_incarnation(volume.incarnation());
  }
  const pb::VolumeResult result = co_await link_.report_copy(std::move(report));
  apply_entry(local.id, result.has_volume() ? &result.volume() : nullptr);
  co_return {};
}

Step Reconciler::plan_step(const LocalVolume& local, bool is_replica) const {
  const std::string& server = context_.self.name;
  if (is_replica) return plan_replica_step(server, local.entry.get(), collect_facts(local));
  // A lagging member could show a job that an earlier process has finished.
  if (link_.get_current_time() == TimePoint{}) {
    const bool has_handed_off = local.entry && local.read_write.is_usable() &&
                                local.read_write.is_handed_off() &&
                                local.read_write.get_state().job_id() == local.entry->job().id();
    return has_handed_off ? Step::kRepeatHandoff : Step::kNone;
  }
  if (is_awaiting_partition(local)) return Step::kNone;
  return plan_volume_step(server, local.entry.get(), collect_facts(local));
}

// An earlier process may have done the job's work on a partition that is not open yet.
bool Reconciler::is_awaiting_partition(const LocalVolume& local) const {
  if (local.read_write || !local.entry) return false;
  const pb::Job& job = local.entry->job();
  if (job.id() == 0 || job.id() > last_inherited_job_id_) return false;
  if (job.kind() == pb::JOB_KIND_MOVE) return awaits_move_partition(context_, *local.entry);
  return context_.opening_partition_count > 0 && !job.is_cancel_requested();
}

VolumeFacts Reconciler::collect_facts(const LocalVolume& local) const {
  const TimePoint now = Clock::now();
  VolumeFacts facts = local.get_facts();
  facts.is_claimed = context_.claims.is_claimed(local.id) || local.write_block_count > 0;
  facts.is_restore_abandoned = now >= local.restore_deadline;
  if (local.entry && local.entry->has_job()) {
    const auto [job_id, partition] = local.uncertain_commit;
    facts.has_uncertain_commit = job_id == local.entry->job().id() && !partition->is_retired();
    facts.is_source_lost = context_.peers.is_retired(local.entry->store_id()) &&
                           context_.volumes.are_all_stores_known();
  }
  facts.has_displaced_copy = static_cast<bool>(local.find_displaced_copy());
  facts.is_unlisted = tracked_.at(local.id).is_unlisted;
  // Clients cannot renew their holds while the read-write copy refuses calls.
  const auto awaits_renewals = [&] {
    return local.is_withheld ||
           (local.standby_lease_expiry && now >= local.standby_lease_expiry->load()) ||
           context_.files.is_in_grace_period(local.id);
  };
  if (facts.read_write) {
    for (const auto& [label, snapshot] :
         list_labels(*facts.read_write->metadata, kHeldLabelPrefix)) {
      if (context_.files.is_snapshot_in_use(local.id, snapshot) || awaits_renewals())
        facts.read_write->snapshots_in_use.insert(snapshot);
    }
  }
  if (local.supersession_times.empty()) return facts;
  const std::vector<uint64_t> held = context_.files.list_releases_in_use(local.id);
  const TimePoint hold_time =
      context_.files.get_pauses().subtract_pauses(now, kSupersededRetention);
  for (const auto& [key, time] : local.supersession_times) {
    const auto [is_replica, release] = key;
    std::optional<CopyFacts>& copy = is_replica ? facts.replica : facts.read_write;
    if (copy && (hold_time - time < kSupersededRetention ||
                 std::ranges::binary_search(held, release) || (!is_replica && awaits_renewals()))) {
      copy->releases_in_use.insert(release);
    }
  }
  return facts;
}

void Reconciler::report_release(TrackedVolume& tracked) {
  const LocalVolume& local = *tracked.local;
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

// Finds the steps that time alone makes due, such as dropping an unused release.
Task<> Reconciler::sweep_volumes() {
  VolumeId last_id{};
  while (true) {
    co_await context_.loop.sleep_for(kSweepInterval);
    auto next = tracked_.upper_bound(last_id);
    for (size_t count = 0; count < kSweepBatchSize && next != tracked_.end(); ++count, ++next) {
      last_id = next->first;
      for (StepRunner* runner : {&next->second.read_write, &next->second.replica}) {
        if (!runner->is_running) spawn_task(run_steps(next->second, *runner));
      }
    }
    if (next == tracked_.end()) last_id = {};
  }
}

Task<> Reconciler::report_progress() {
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
