#include "fileserver/jobs/steps.h"

#include "auth/acl.h"
#include "base/log.h"
#include "fileserver/jobs/move.h"
#include "fileserver/jobs/owner_transfer.h"
#include "fileserver/jobs/release.h"
#include "volume/receiver.h"

namespace cellfs::fileserver {
namespace {

Result<> create_root(volume::Transaction& transaction, const pb::VolumeEntry& entry) {
  pb::Acl acl;
  const auto grant_rights = [&](PrincipalId principal, auth::Rights rights) {
    pb::AclEntry& granted = *acl.add_entries();
    granted.set_principal(std::to_underlying(principal));
    granted.set_rights(rights);
  };
  const int32_t owner = entry.settings().owner();
  grant_rights(owner != 0 ? PrincipalId{owner} : auth::kAdministratorsGroup, auth::kAllRights);
  if (entry.name() == kRootVolumeName) {
    grant_rights(auth::kAnyUserGroup, auth::kReadRight | auth::kLookupRight);
  }
  transaction.set_settings(entry.settings());
  return transaction.create_root({.type = pb::FILE_TYPE_DIRECTORY, .mode = 0755, .owner = owner},
                                 acl);
}

Task<Result<>> update_copy(Context& context, LocalVolume& local, const pb::VolumeEntry& entry,
                           const LocalCopyStatus& local_status) {
  const bool is_replica = local_status.metadata->volume().is_replica();
  const bool is_removed = entry.purge_time_ns() != 0;
  // The owner has implicit rights, which clients cache.
  const bool changes_owner =
      !is_replica && local_status.metadata->settings().owner() != entry.settings().owner();
  const LabelChanges labels = plan_label_changes(entry, local_status);
  CO_TRY(co_await context.volumes.commit(
      is_replica ? local.replica : local.read_write, [&](volume::Transaction& transaction) {
        transaction.edit_descriptor().set_name(entry.name());
        edit_state(transaction, [&](pb::CopyState& state) {
          state.set_is_removed(is_removed);
          state.set_purge_time_ns(entry.purge_time_ns());
          if (is_replica) state.set_is_rolled_back(false);  // It has the current release.
        });
        if (!is_replica && !has_settings_of(entry, local_status))
          transaction.set_settings(
              get_immediate_settings(local_status.metadata->settings(), entry.settings()));
        return apply_label_changes(transaction, labels);
      }));
  context.volumes.publish_volume(local);
  const bool loses_name = is_removed || local_status.metadata->volume().name() != entry.name();
  const bool adds_release = labels.contains(make_release_label(entry.release()));
  if (loses_name || adds_release) context.files.break_release_callbacks(local.id);
  // Mount points lead to the first release instead of the read-write volume.
  if (loses_name || changes_owner ||
      (adds_release && get_current_release(*local_status.metadata) == 0)) {
    context.files.break_volume_callbacks(local.id, [] {});
  }
  const pb::VolumeSettings& previous = local_status.metadata->settings();
  if (is_replica || !needs_owner_transfer(previous, entry.settings())) co_return {};
  co_return co_await transfer_ownership(context, local, PrincipalId{previous.owner()},
                                        entry.settings());
}

Task<Result<>> discard_staging(Context& context, LocalVolume& local, StoredCopy copy) {
  if (!copy.is_usable()) co_return {};
  auto result = co_await context.workers.run_work(
      *copy.partition, WorkKind::kUrgent, [&] { return volume::discard_staged(*copy.volume); });
  context.volumes.publish_volume(local);
  co_return result;
}

Task<Result<>> discard_restore(Context& context, LocalVolume& local) {
  CO_TRY_ASSIGN(const ScopedClaim claim, co_await context.claims.acquire_scoped_claim(
                                             {local.id, context.self.name, "discard restore"}));
  co_return co_await discard_staging(context, local, local.read_write);
}

Task<Result<>> remove_volume(Context& context, LocalVolume& local) {
  CO_TRY_ASSIGN(const ScopedClaim claim, co_await context.claims.acquire_scoped_claim(
                                             {local.id, context.self.name, "remove"}));
  local.moved_to.reset();
  if (local.read_write && local.read_write.get_state().has_handed_off_to()) {
    local.set_redirect(local.read_write.get_state().handed_off_to());
  }
  CO_TRY(co_await context.volumes.remove_copy(local, local.read_write));
  context.files.break_volume_callbacks(local.id, [] {});
  context.files.break_release_callbacks(local.id);
  co_return {};
}

// Does not wait for the lock: a transfer that holds it makes the plan obsolete.
Task<Result<>> drop_copies(Context& context, LocalVolume& local, Step step) {
  TaskSemaphore& lock = step == Step::kDropIncoming ? local.incoming_lock : local.replica_lock;
  if (lock.is_exhausted()) co_return {};
  const ScopeGuard permit = co_await lock.acquire_permit(context.loop);
  if (step == Step::kDropIncoming) {
    std::string().swap(local.incoming_records);
    co_return co_await context.volumes.remove_copy(local, local.incoming);
  }
  CO_TRY(co_await context.volumes.remove_copy(local, local.staged_replica));
  if (step == Step::kDiscardRelease)
    co_return co_await discard_staging(context, local, local.replica);
  CO_TRY(co_await context.volumes.remove_copy(local, local.replica));
  context.files.break_release_callbacks(local.id);
  co_return {};
}

Task<Result<>> take_offline(Context& context, LocalVolume& local, bool is_unassigned) {
  log_error("volume {} is offline: {}", local.get_name(),
            is_unassigned ? "the location database no longer names this server"
                          : "this copy may lack acknowledged changes");
  const StoredCopy copy = local.read_write;
  CO_TRY(co_await context.volumes.commit_state(local, copy, [&](pb::CopyState& state) {
    state.set_phase(is_unassigned ? pb::COPY_PHASE_DISOWNED : pb::COPY_PHASE_ACTIVE);
    state.set_is_rolled_back(true);
    state.clear_handed_off_to();
  }));
  if (is_unassigned && local.read_write.volume == copy.volume) {
    local.displaced.push_back(std::exchange(local.read_write, {}));
    context.volumes.publish_volume(local);
  }
  context.files.break_volume_callbacks(local.id, [] {});
  context.files.break_release_callbacks(local.id);
  co_return {};
}

Task<Result<>> adopt_copy(Context& context, LocalVolume& local, const pb::VolumeEntry& entry) {
  CO_TRY_ASSIGN(const ScopedClaim claim,
                co_await context.claims.acquire_scoped_claim(make_job_claim(entry, "adopt")));
  const ScopeGuard write_block = context.volumes.block_writes(local);
  CO_TRY(co_await context.volumes.commit(
      local.read_write,
      context.claims.make_guard(*claim, [&](volume::Transaction& transaction) -> Result<> {
        edit_state(transaction, [&](pb::CopyState& state) { state.set_job_id(entry.job().id()); });
        return adopt_incarnation(transaction, entry);
      })));
  context.files.break_volume_callbacks(local.id, [] {});
  context.files.break_release_callbacks(local.id);
  co_return {};
}

Result<> explain_failure(const Context& context, const LocalVolume& local) {
  const pb::Job& job = local.entry->job();
  if (job.is_cancel_requested()) {
    return make_error(ErrorCode::kCancelled, "job {} was cancelled", job.id());
  }
  if (job.kind() == pb::JOB_KIND_RESTORE && !job.adopts_copy()) {
    return make_error(ErrorCode::kCancelled, "the tool of restore job {} has stopped", job.id());
  }
  TRY(context.volumes.get_online_copy(local));
  return make_error(ErrorCode::kExists, "{} already holds a volume with ID {}", context.self.name,
                    local.entry->id());
}

Task<Result<>> run_local_step(Context& context, LocalVolume& local, Step step,
                              const LocalVolumeStatus& local_status) {
  switch (step) {
    case Step::kCreate:
      return create_empty_volume(context, local, *local.entry);
    case Step::kUpdateVolume:
      return update_copy(context, local, *local.entry, *local_status.read_write);
    case Step::kUpdateReplica:
      return update_copy(context, local, *local.entry, *local_status.replica);
    case Step::kDiscardRestore:
      return discard_restore(context, local);
    case Step::kMarkRolledBack:
    case Step::kMarkUnassigned:
      return take_offline(context, local, step == Step::kMarkUnassigned);
    case Step::kRemove:
    case Step::kDropVolume:
      return remove_volume(context, local);
    case Step::kAdoptCopy:
      return adopt_copy(context, local, *local.entry);
    case Step::kCatchUp:
      return catch_up_replica(context, local);
    default:
      return drop_copies(context, local, step);
  }
}

}  // namespace

Result<> adopt_incarnation(volume::Transaction& transaction, const pb::VolumeEntry& entry) {
  if (transaction.get_metadata().volume().incarnation() == entry.incarnation()) return {};
  transaction.edit_descriptor().set_incarnation(entry.incarnation());
  const SnapshotId released =
      get_labelled_snapshot(transaction.get_metadata(), make_release_label(entry.release()));
  if (released != SnapshotId{}) TRY(transaction.set_label(kFormerReleaseLabel, released));
  remove_release_labels(transaction);
  return {};
}

Task<StepResult> run_step(Context& context, LocalVolume& local, Step step,
                          LocalVolumeStatus local_status) {
  const auto entry = local.entry;  // Keeps the steps' references valid when local.entry changes.
  switch (step) {
    case Step::kRelease:
      co_return co_await release_volume(context, local, *entry);
    case Step::kCopyToTarget:
      co_return co_await copy_to_target(context, local, *entry);
    case Step::kSendDecision:
      co_return co_await send_move_decision(context, local, *entry);
    case Step::kRepeatHandoff:
      co_return co_await repeat_handoff(context, local, *entry);
    case Step::kAbandonMove:
      co_return co_await abandon_move(context, local, *entry);
    case Step::kFailJob:
      local.failed_job_id = entry->job().id();
      co_return make_completion(*entry, explain_failure(context, local));
    case Step::kCompleteJob: {
      // The job's end acknowledges a restore, also to a tool that got no reply to its commit.
      if (entry->job().kind() == pb::JOB_KIND_RESTORE) co_await break_callbacks(context, local.id);
      pb::JobCompletion completion = make_completion(*entry);
      completion.set_store_id(local_status.read_write->store_id);
      completion.set_incarnation(local_status.read_write->get_incarnation());
      co_return completion;
    }
    default:
      CO_TRY(co_await run_local_step(context, local, step, local_status));
      co_return step == Step::kRemove ? std::optional(make_completion(*entry)) : std::nullopt;
  }
}

pb::JobCompletion make_completion(const pb::VolumeEntry& entry, const Result<>& outcome) {
  pb::JobCompletion completion;
  completion.set_volume_id(entry.id());
  completion.set_job_id(entry.job().id());
  if (!outcome) {
    Error error = outcome.error();
    // A failed job has no effect, whatever became of the call that made it fail.
    if (error.code == ErrorCode::kOutcomeUnknown) error.code = ErrorCode::kUnavailable;
    *completion.mutable_error() = to_proto(error);
  }
  return completion;
}

ClaimRequest make_job_claim(const pb::VolumeEntry& entry, std::string purpose) {
  return {.volume = VolumeId{entry.id()},
          .holder = fmt::format("job {}", entry.job().id()),
          .purpose = std::move(purpose),
          .wait_deadline = Clock::now() + kClaimDuration};
}

Task<Result<>> create_empty_volume(Context& context, LocalVolume& local, pb::VolumeEntry entry,
                                   volume::TransactionHook guard) {
  pb::VolumeDescriptor descriptor;
  descriptor.set_id(entry.id());
  descriptor.set_name(entry.name());
  descriptor.set_incarnation(entry.incarnation());
  pb::CopyState state;
  state.set_job_id(entry.job().id());
  state.set_creation_time_ns(get_wall_time_ns());
  CO_TRY_ASSIGN(const StoredCopy copy, context.volumes.create_copy(descriptor, state));
  CO_TRY(co_await context.volumes.commit(copy, [&](volume::Transaction& transaction) -> Result<> {
    TRY(volume::run_hook(guard, transaction));
    return create_root(transaction, entry);
  }));
  local.read_write = copy;
  context.volumes.publish_volume(local);
  co_return {};
}

}  // namespace cellfs::fileserver
