#include "fileserver/jobs/plan.h"

#include <algorithm>

#include "base/repeated_field.h"
#include "fileserver/jobs/move_protocol.h"
#include "fileserver/standby/protocol.h"
#include "location_client/surviving_copy.h"

namespace cellfs::fileserver {
namespace {

bool is_release_retained(const pb::VolumeEntry& entry, const LocalCopyStatus& copy,
                         uint64_t release) {
  // The source keeps the base of each lagging copy's next difference.
  const bool is_base =
      !copy.metadata->volume().is_replica() &&
      std::ranges::count(entry.replicas(), release, &pb::ReplicaEntry::release) > 0;
  return is_base || copy.releases_in_use.contains(release);
}

bool needs_update(const pb::VolumeEntry& entry, const LocalCopyStatus& copy) {
  // A job need not wait for this, and a purge frees space that the commit may need.
  const bool lacks_purge_time = !entry.has_job() && !copy.metadata->volume().is_replica() &&
                                copy.state.purge_time_ns() != entry.purge_time_ns();
  return copy.metadata->volume().name() != entry.name() || lacks_purge_time ||
         copy.state.is_removed() != (entry.purge_time_ns() != 0) ||
         !plan_label_changes(entry, copy).empty();
}

// Catching up to `entry` would discard it, although the source counts this copy as a holder.
bool has_sealed_later_release(const pb::VolumeEntry& entry, const LocalVolumeStatus& local_status) {
  const std::pair released(entry.release_incarnation(), SnapshotId{entry.release_snapshot_id()});
  if (const auto& copy = local_status.staged_replica) {
    const SnapshotId received = get_labelled_snapshot(*copy->metadata, kReceivedLabel);
    if (std::pair(copy->get_incarnation(), received) > released) return true;
  }
  if (!local_status.replica || !is_intact(*local_status.replica)) return false;
  const pb::Staging& staging = local_status.replica->metadata->staging();
  return staging.is_sealed() && std::pair(local_status.replica->get_incarnation(),
                                          SnapshotId{staging.snapshot().id()}) > released;
}

bool is_survivor(const pb::VolumeEntry& entry, const LocalCopyStatus& copy) {
  return client::accepts_surviving_copy(entry, copy.get_incarnation(), copy.store_id);
}

// A source whose process runs can still hand a sealed copy off, so that needs a cancellation.
bool is_move_abandoned(const std::string& server, const pb::Job& job,
                       const LocalVolumeStatus& local_status) {
  if (job.target_server() != server || !local_status.is_source_lost) return false;
  if (local_status.read_write && local_status.read_write->state.job_id() == job.id()) return false;
  return job.is_cancel_requested() || !local_status.incoming ||
         local_status.incoming->state.fencing_number() == 0;
}

// The source's disk may have stored the handoff, so the sealed copy may be all that is left.
bool has_only_sealed_copy(const pb::Job& job, const LocalVolumeStatus& local_status) {
  if (!is_move_within_server(job) || !local_status.incoming ||
      !local_status.incoming->partition_health ||
      local_status.incoming->state.fencing_number() == 0) {
    return false;
  }
  const std::optional<LocalCopyStatus>& source = local_status.read_write;
  return !source || (source->is_retired && source->state.phase() != pb::COPY_PHASE_HANDED_OFF);
}

// The entry names another server, or there is none.
Step plan_foreign_step(const pb::Job& job, const LocalCopyStatus& copy, bool is_unlisted) {
  if (!copy.partition_health) return copy.is_retired ? Step::kDropVolume : Step::kNone;
  if (is_unlisted)
    return has_all_acknowledged_changes(copy) ? Step::kOfferCopy : Step::kMarkUnassigned;
  if (job.id() != 0 && is_published_by(copy.state, job.id())) return Step::kCompleteJob;
  const bool is_obsolete =
      copy.state.phase() == pb::COPY_PHASE_HANDED_OFF || copy.state.is_rolled_back();
  return is_obsolete ? Step::kDropVolume : Step::kMarkUnassigned;
}

// What must precede the volume's job.
Step plan_prerequisite_step(const pb::VolumeEntry& entry, const LocalCopyStatus& copy,
                            bool is_claimed) {
  if (!copy.partition_health) return Step::kNone;
  if (copy.state.phase() != pb::COPY_PHASE_ACTIVE) {
    // If the move failed after the handoff, its target may have accepted writes.
    const bool is_moving =
        copy.state.phase() == pb::COPY_PHASE_HANDED_OFF && copy.state.job_id() == entry.job().id();
    return is_moving ? Step::kNone : Step::kMarkRolledBack;
  }
  if (entry.job().adopts_copy()) return Step::kNone;
  if (is_survivor(entry, copy) && has_all_acknowledged_changes(copy)) return Step::kOfferCopy;
  const bool is_superseded = copy.get_incarnation() < entry.incarnation() ||
                             (!entry.has_job() && entry.store_id() != copy.store_id);
  if (is_superseded && !copy.state.is_rolled_back()) return Step::kMarkRolledBack;
  if (copy.metadata->has_staging()) return is_claimed ? Step::kNone : Step::kDiscardRestore;
  if (entry.job().kind() == pb::JOB_KIND_RESTORE) return Step::kNone;
  return needs_update(entry, copy) || !has_settings_of(entry, copy) ? Step::kUpdateVolume
                                                                    : Step::kNone;
}

Step plan_job_step(const pb::Job& job, const LocalVolumeStatus& local_status) {
  const std::optional<LocalCopyStatus>& copy = local_status.read_write;
  const bool is_done = copy && is_published_by(copy->state, job.id());
  const bool can_run = copy && check_movable(*copy) && !job.is_cancel_requested();
  switch (job.kind()) {
    case pb::JOB_KIND_CREATE:
      if (is_done) return Step::kCompleteJob;
      return copy || job.is_cancel_requested() ? Step::kFailJob : Step::kCreate;
    case pb::JOB_KIND_REMOVE:
      return Step::kRemove;
    case pb::JOB_KIND_RELEASE:
      return can_run ? Step::kRelease : Step::kFailJob;
    case pb::JOB_KIND_MOVE:
      if (is_done) return Step::kCompleteJob;  // Between two partitions of this server.
      if (can_run) return Step::kCopyToTarget;
      if (has_only_sealed_copy(job, local_status)) return Step::kAbandonMove;
      return may_have_handed_off(copy) ? Step::kSendDecision : Step::kFailJob;
    case pb::JOB_KIND_RESTORE:
      if (local_status.is_claimed) return Step::kNone;
      if (is_done) return Step::kCompleteJob;
      if (local_status.has_uncertain_commit) return Step::kNone;
      if (job.adopts_copy()) {
        return copy && has_all_acknowledged_changes(*copy) ? Step::kAdoptCopy : Step::kFailJob;
      }
      return local_status.is_restore_abandoned || job.is_cancel_requested() ? Step::kFailJob
                                                                            : Step::kNone;
    default:
      return Step::kNone;
  }
}

}  // namespace

bool awaits_standby_step(const std::string& server, const pb::VolumeEntry* entry,
                         const LocalVolumeStatus& local_status) {
  const std::optional<LocalCopyStatus>& copy = local_status.read_write;
  const bool is_paired = copy && copy->partition_health && copy->state.paired_term() != 0;
  if (entry == nullptr || entry->server() != server) return is_paired;
  // Without a copy there is no pair to end, and a purge needs no contents.
  if (!copy && !local_status.standby && entry->job().kind() == pb::JOB_KIND_REMOVE) return false;
  return (is_paired || entry->standby().is_in_sync()) &&
         (!local_status.is_mirrored || needs_single_copy(*entry));
}

bool awaits_activation(const pb::VolumeEntry& entry, const LocalVolumeStatus& local_status) {
  const std::optional<LocalCopyStatus>& copy = local_status.standby;
  if (!copy || !copy->partition_health || copy->store_id != entry.store_id()) return false;
  return copy->state.phase() == pb::COPY_PHASE_ACTIVE ||
         (entry.promoted_term() != 0 && copy->state.paired_term() == entry.promoted_term());
}

bool requires_current_entry(Step step) {
  return step == Step::kMarkUnassigned || step == Step::kOfferCopy || step == Step::kDropVolume ||
         step == Step::kDropIncoming || step == Step::kDiscardRelease ||
         step == Step::kDropReplica || step == Step::kAbandonMove;
}

Step plan_volume_step(const std::string& server, const pb::VolumeEntry* entry,
                      const LocalVolumeStatus& local_status) {
  const pb::Job& job = entry != nullptr ? entry->job() : pb::Job::default_instance();
  const bool is_owner = entry != nullptr && entry->server() == server;
  if (local_status.has_displaced_copy) return Step::kRetainCopy;
  if (awaits_standby_step(server, entry, local_status)) {
    const std::optional<LocalCopyStatus>& copy = local_status.read_write;
    // A restore has stored nothing yet, and the term may last until an operator retires a store.
    if (is_owner && !copy && job.kind() == pb::JOB_KIND_RESTORE && job.is_cancel_requested())
      return Step::kFailJob;
    const bool can_offer =
        copy && has_all_acknowledged_changes(*copy) &&
        (local_status.is_unlisted || (entry != nullptr && is_survivor(*entry, *copy)));
    return can_offer ? Step::kOfferCopy : Step::kNone;
  }
  // The volume can move back here before this server has seen the end of the move that took it.
  if (job.id() != 0 && local_status.read_write &&
      local_status.read_write->state.job_id() > job.id())
    return Step::kNone;
  if (local_status.incoming && local_status.incoming->state.job_id() != job.id()) {
    // After a rollback of the target, the sealed copy can be all that is left of the volume.
    const bool is_last_copy =
        is_owner && !local_status.read_write && local_status.incoming->state.fencing_number() != 0;
    if (!is_last_copy) return Step::kDropIncoming;
  }
  if (!is_owner) {
    // A standby that is in sync ends the job by its promotion.
    if (is_move_abandoned(server, job, local_status) && !entry->standby().is_in_sync())
      return Step::kAbandonMove;
    if (!local_status.read_write) return Step::kNone;
    // After the export, the volume may have come to the server of its standby or a read-only copy.
    return plan_foreign_step(
        job, *local_status.read_write,
        local_status.is_unlisted ||
            (entry != nullptr && is_survivor(*entry, *local_status.read_write)));
  }
  if (local_status.read_write) {
    const Step step =
        plan_prerequisite_step(*entry, *local_status.read_write, local_status.is_claimed);
    if (step != Step::kNone) return step;
  }
  const bool needs_copy = job.kind() == pb::JOB_KIND_MOVE || job.kind() == pb::JOB_KIND_RELEASE;
  if (needs_copy && !job.is_cancel_requested() && awaits_activation(*entry, local_status))
    return Step::kNone;
  return plan_job_step(job, local_status);
}

Step plan_replica_step(const std::string& server, const pb::VolumeEntry* entry,
                       const LocalVolumeStatus& local_status) {
  const std::optional<LocalCopyStatus>& copy = local_status.replica;
  if (entry == nullptr || !has_replica_on(*entry, server)) {
    return copy || local_status.staged_replica ? Step::kDropReplica : Step::kNone;
  }
  // Release numbers start again in a restored cell.
  const bool is_usable =
      copy && is_intact(*copy) && copy->get_incarnation() >= entry->release_incarnation();
  const uint64_t release = is_usable ? get_current_release(*copy->metadata) : 0;
  if (release > entry->release()) return Step::kNone;  // The entry is from a lagging member.
  // A removed volume has no readers, but the copy that a drain replaces may be the only holder.
  const bool is_needed = entry->purge_time_ns() == 0 ||
                         !find_element(entry->replicas(), server, &pb::ReplicaEntry::server)
                              ->replaced_server()
                              .empty();
  if (release < entry->release() && is_needed && !has_sealed_later_release(*entry, local_status)) {
    return Step::kCatchUp;
  }
  if (release != 0 && (needs_update(*entry, *copy) || copy->state.is_rolled_back())) {
    return Step::kUpdateReplica;
  }
  const bool has_staging =
      local_status.staged_replica || (copy && is_intact(*copy) && copy->metadata->has_staging());
  return has_staging && entry->job().kind() != pb::JOB_KIND_RELEASE ? Step::kDiscardRelease
                                                                    : Step::kNone;
}

LabelChanges plan_label_changes(const pb::VolumeEntry& entry, const LocalCopyStatus& copy) {
  const pb::VolumeMetadata& metadata = *copy.metadata;
  LabelChanges changes;
  const auto releases = list_releases(metadata);
  size_t rank = releases.size();  // 1 for the newest.
  for (const auto& [release, snapshot] : releases) {
    if (rank >
        (is_release_retained(entry, copy, release) ? kMaxReleaseCount : kRetainedReleaseCount)) {
      changes[make_release_label(release)] = {};
    }
    --rank;
  }
  if (metadata.volume().is_replica()) return changes;

  const SnapshotId released{entry.release_snapshot_id()};
  if (!releases.contains(entry.release()) &&
      entry.release_incarnation() == copy.get_incarnation() &&
      has_labelled_snapshot(metadata, released)) {
    changes[make_release_label(entry.release())] = released;
  }
  for (const auto& [label, snapshot] : list_labels(metadata, kJobLabelPrefix)) {
    if (label != make_job_label(entry.job().id())) changes[label] = {};
  }
  for (const char* label : {kStandbyLabel, kEvictionLabel}) {
    if (!entry.has_standby() && volume::find_snapshot(metadata, label)) changes[label] = {};
  }
  if (copy.needs_eviction_snapshot_space) changes[kEvictionLabel] = {};
  if (entry.release_incarnation() == copy.get_incarnation() &&
      volume::find_snapshot(metadata, kFormerReleaseLabel)) {
    changes[kFormerReleaseLabel] = {};
  }
  const SnapshotId former = find_former_release(&entry, metadata);
  const std::string number_label =
      make_former_number_label(entry.release_incarnation(), entry.release());
  for (const auto& [label, snapshot] : list_labels(metadata, kFormerNumberLabelPrefix)) {
    if (entry.release() != 0 && label != number_label) changes[label] = {};
  }
  if (get_labelled_snapshot(metadata, number_label) != former) changes[number_label] = former;
  for (const auto& [label, snapshot] : list_labels(metadata, kHeldLabelPrefix)) {
    if (!copy.snapshots_in_use.contains(snapshot)) changes[label] = {};
  }
  // A further restored difference needs unchanged contents.
  const pb::Snapshot* received = volume::find_snapshot(metadata, kReceivedLabel);
  if (received != nullptr && received->volume_version() != copy.version) {
    changes[kReceivedLabel] = {};
  }
  return changes;
}

bool has_settings_of(const pb::VolumeEntry& entry, const LocalCopyStatus& copy) {
  return copy.metadata->settings().SerializeAsString() == entry.settings().SerializeAsString();
}

bool is_intact(const LocalCopyStatus& replica) {
  return replica.partition_health && !replica.state.needs_repair() &&
         !replica.state.has_damaged_data() && !replica.metadata->has_lost_metadata();
}

}  // namespace cellfs::fileserver
