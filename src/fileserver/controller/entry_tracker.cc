#include "fileserver/controller/entry_tracker.h"

#include "location_client/surviving_copy.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kRestoreStartTimeout = 20s;

bool names_server(const pb::VolumeEntry& entry, const std::string& server) {
  return entry.server() == server || entry.job().target_server() == server ||
         entry.standby().server() == server || entry.former_standby().server() == server ||
         entry.next_standby_server() == server || has_replica_on(entry, server);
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

}  // namespace

std::vector<ClaimGrant> list_restore_claims(const Context& context) {
  std::vector<ClaimGrant> grants = context.claims.list_claims();
  std::erase_if(grants, [](const ClaimGrant& grant) { return grant.request.purpose != "restore"; });
  return grants;
}

void EntryTracker::start(Observer observer) {
  observer_ = std::move(observer);
  for (const auto& [id, record] : link_.get_cache().get_records()) {
    if (!record.entry || !record.entry->has_standby()) continue;
    LocalVolume& local = context_.volumes.get_volume(id);
    local.awaits_current_entry = true;
    context_.volumes.publish_volume(local);
  }
  const auto notify_all = [this] {
    for (auto& [id, local] : context_.volumes.get_volumes()) {
      if (std::exchange(local.awaits_current_entry, false)) context_.volumes.publish_volume(local);
    }
    context_.table.mark_complete();
    for (auto& [id, tracked] : tracked_) notify_change(tracked);
  };
  link_.start({std::bind_front(&EntryTracker::apply_entries, this), notify_all});
}

void EntryTracker::apply_entries(const pb::FollowVolumes::Reply& reply) {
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
void EntryTracker::apply_cached_entries() {
  for (const auto& [id, record] : auto(link_.get_cache().get_records()))
    apply_entry(id, record.entry.get());
}

// The database keeps those that are newer than its own, and the poll then returns them.
// It takes an entry whole only once all of its servers are registered, so each registration repeats
// the reports that name that server.
void EntryTracker::report_cached_entries(const pb::FollowVolumes::Reply& reply) {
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

void EntryTracker::report_cached_entry(pb::VolumeEntry entry, bool is_purged,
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

bool EntryTracker::awaits_reported_entries() const {
  return pending_report_count_ > 0 || link_.get_current_time() < last_report_time_;
}

// 0 unless the volume left this server before the last vouch, and has not returned.
uint64_t EntryTracker::get_drop_generation_before_vouch(VolumeId id) const {
  const EntryCache::Record record = link_.get_cache().get_record(id);
  return !record.entry && record.min_generation < vouch_generation_ ? record.min_generation : 0;
}

// They were created or moved here after the export, or were removed volumes, which it omits.
void EntryTracker::track_unlisted_volumes() {
  for (const auto& [id, local] : context_.volumes.get_volumes()) {
    TrackedVolume& tracked = tracked_[id];
    if (tracked.cell_incarnation == cell_incarnation_) continue;
    apply_entry(id, nullptr);
    tracked.min_generation = 0;
    tracked.is_unlisted = true;
  }
}

// No entry named this server at `generation`. The reply to a report can be older or newer.
void EntryTracker::apply_drop(VolumeId id, uint64_t generation) {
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
        std::bind_front(&EntryTracker::resolve_drop, this, cached.entry, min_generation));
  } else if (get_drop_generation_before_vouch(id) == 0 && !cached.is_purged) {
    link_.get_cache().store_record(id, {min_generation, nullptr});
  }
}

// `result` answers the report of `entry`, the cached one at the time of a drop.
void EntryTracker::resolve_drop(const std::shared_ptr<const pb::VolumeEntry>& entry,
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
void EntryTracker::apply_entry(VolumeId id, const pb::VolumeEntry* entry) {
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
    if (cached.entry && entry->pre_recovery_generation() != 0 &&
        entry->pre_recovery_generation() < client::get_original_generation(*cached.entry)) {
      return;
    }
    // The volume left this server after that state, whose job must not run again.
    if (entry->pre_recovery_generation() != 0 &&
        entry->pre_recovery_generation() < get_drop_generation_before_vouch(id)) {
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
  notify_change(tracked);
}

void EntryTracker::notify_change(TrackedVolume& tracked) {
  tracked.changed.notify_all(context_.loop);
  observer_(*tracked.local);
}

}  // namespace cellfs::fileserver
