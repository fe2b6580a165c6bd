#include <algorithm>
#include <tuple>
#include "base/busy_error.h"
#include "fileserver/jobs/move.h"
#include "fileserver/jobs/move_protocol.h"
#include "fileserver/jobs/pull.h"
#include "fileserver/peer_access.h"
#include "fileserver/standby/standby_control.h"
#include "volume/mirrored_commit.h"
#include "volume/size_estimate.h"

namespace cellfs::fileserver {
namespace {

// Holds the source's locks and request IDs until the copy is published. Importing them when sealing
// would leave those of an aborted attempt behind.
constexpr uint64_t kSealedRecordsId = 1;

// A smaller round leaves what it has replaced to the background reclaimer.
constexpr uint64_t kMinCollectedRoundBytes = 4 * kMiB;

std::string make_round_label(uint64_t job_id, uint64_t snapshot_id) {
  return fmt::format("{}/{}", make_job_label(job_id), snapshot_id);
}

// Deletes the snapshots of earlier rounds, except those that move with the volume.
Result<> drop_earlier_rounds(volume::Transaction& transaction,
                             const pb::StageMove::Request& request) {
  LabelChanges labels = list_labels(transaction.get_metadata(), kJobLabelPrefix);
  for (const pb::Snapshot& snapshot : request.snapshots())
    labels.erase(make_round_label(request.job_id(), snapshot.id()));
  for (const auto& [label, snapshot] : labels) transaction.remove_label(label);
  return {};
}

Task<Result<>> receive_snapshot(Context& context, LocalVolume& local,
                                const pb::StageMove::Request& request, bool is_unverified) {
  const pb::SnapshotSource& source = request.source();
  if (!local.incoming.is_usable() || local.incoming.get_state().job_id() != request.job_id()) {
    CO_TRY(co_await context.volumes.remove_copy(local, local.incoming));
    CO_TRY_ASSIGN(local.incoming,
                  create_hidden_copy(context, source, /*is_replica=*/false, request.job_id(),
                                     request.store_id(), request.required_bytes(), is_unverified));
  }
  const SnapshotId received = get_labelled_snapshot(*local.incoming.get_metadata(), kReceivedLabel);
  if (SnapshotId{source.snapshot_id()} <= received) co_return {};
  const WorkKind kind = request.fencing_number() != 0 ? WorkKind::kUrgent : WorkKind::kTransfer;
  const StoredCopy copy = local.incoming;
  volume::Partition& storage = copy.partition->get_storage();
  if (!local.incoming_reservation) {
    // After a restart, the copy already has a part of the volume.
    const uint64_t stored_bytes = std::min(
        request.required_bytes(), volume::estimate_stored_bytes(copy.volume->get_info().usage));
    CO_TRY_ASSIGN(local.incoming_reservation,
                  storage.reserve_space(request.required_bytes() - stored_bytes));
  }
  // A failure recurs in the next round.
  const auto collect_garbage = [&] {
    return context.workers.run_work(*copy.partition, kind,
                                    [&] { return storage.collect_garbage(copy.volume); });
  };
  const bool follows_aborted_handoff =
      kind != WorkKind::kUrgent && copy.get_state().fencing_number() != 0;
  if (follows_aborted_handoff) std::ignore = co_await collect_garbage();
  CO_TRY_ASSIGN(const uint64_t round_bytes,
                co_await pull_difference(context, copy, source, kind, local.incoming_reservation));
  CO_TRY(co_await publish_received(
      context, copy, make_round_label(request.job_id(), source.snapshot_id()),
      [&](volume::Transaction& transaction) {
        volume::raise_comparable_epoch(transaction, request.first_comparable_epoch());
        return drop_earlier_rounds(transaction, request);
      }));
  // The data that this round has replaced must be free before the next round adds more.
  if (received == SnapshotId{} || kind == WorkKind::kUrgent ||
      round_bytes < std::max(kMinCollectedRoundBytes, request.required_bytes() / 16)) {
    co_return {};
  }
  std::ignore = co_await collect_garbage();
  co_return {};
}

// kStale if the copy lacks one of the source's snapshots, or is past them.
Result<> seal_copy(volume::Transaction& transaction, const pb::StageMove::Request& request,
                   const std::string& records) {
  const pb::VolumeMetadata& metadata = transaction.get_metadata();
  bool is_complete =
      get_labelled_snapshot(metadata, kReceivedLabel) == SnapshotId{request.source().snapshot_id()};
  LabelChanges labels = list_labels(metadata);
  labels.erase(kReceivedLabel);
  for (auto& [label, snapshot] : labels) snapshot = {};
  for (const pb::Snapshot& snapshot : request.snapshots()) {
    is_complete &= has_labelled_snapshot(metadata, SnapshotId{snapshot.id()});
    for (const std::string& label : snapshot.labels()) {
      if (moves_with_volume(label)) labels[label] = SnapshotId{snapshot.id()};
    }
  }
  if (!is_complete) return make_error(ErrorCode::kStale, "the target has other snapshots");
  TRY(apply_label_changes(transaction, labels));
  edit_state(transaction, [&](pb::CopyState& state) { mark_sealed(state, request); });
  return transaction.set_record(volume::RecordTable::kServer, kSealedRecordsId, records);
}

ReplyTask<pb::StageMove> stage_move(Context& context, rpc::Call& call,
                                    pb::StageMove::Request request) {
  call.mark_parked();
  LocalVolume& local = context.volumes.get_volume(VolumeId{request.source().volume_id()});
  ++local.transfer_count;
  const ScopeGuard lock = co_await local.incoming_lock.acquire_permit(context.loop);
  CO_TRY_ASSIGN(const bool is_unverified,
                check_move_source(context, call, local, request.source()));
  if (is_from_other_source(local.incoming, call))
    CO_TRY(co_await context.volumes.remove_copy(local, local.incoming));
  if (local.standby &&
      (!local.entry || local.entry->job().id() != request.job_id() ||
       (is_moving_to_standby(*local.entry) && local.entry->standby().is_in_sync()))) {
    co_return make_busy_error(10ms, "the standby is not evicted yet");
  }
  if (local.failed_job_id == request.job_id())
    co_return make_error(ErrorCode::kCancelled, "job {} has failed", request.job_id());
  CO_TRY(check_stage_order(local.get_status(), request));
  Result<> result = co_await receive_snapshot(context, local, request, is_unverified);
  if (local.standby && local.is_job_active(request.job_id()) && !result &&
      result.error().code == ErrorCode::kNoSpace) {
    co_return std::unexpected(explain_retained_standby(local.get_name(), result.error()));
  }
  if (result) result = add_records_part(local.incoming_records, request);
  if (result && request.fencing_number() != 0 && !request.has_more_records()) {
    const std::string records = std::exchange(local.incoming_records, {});
    result = co_await context.volumes.commit(local.incoming, [&](volume::Transaction& transaction) {
      return seal_copy(transaction, request, records);
    });
    context.volumes.publish_volume(local);
  }
  if (!result && needs_full_stream(result.error())) {
    CO_TRY(co_await context.volumes.remove_copy(local, local.incoming));
    if (result.error().code == ErrorCode::kConflict) result.error().code = ErrorCode::kStale;
  }
  CO_TRY(result);
  pb::StageMove::Reply reply;
  reply.set_store_id(local.incoming.partition->get_store_id());
  reply.set_inherits_callbacks(true);
  co_return reply;
}

// `name` differs from the staged one if the volume was renamed during the move.
Result<> publish_copy(const std::string& name, volume::Transaction& transaction) {
  transaction.edit_descriptor().set_name(name);
  TRY_ASSIGN(const std::string bytes,
             transaction.get_record(volume::RecordTable::kServer, kSealedRecordsId));
  pb::VolumeRecords records;
  if (!records.ParseFromString(bytes)) {
    return make_error(ErrorCode::kCorrupt, "the sealed records are malformed");
  }
  TRY(transaction.import_records(records));
  edit_state(transaction, [&](pb::CopyState& state) { state.set_phase(pb::COPY_PHASE_ACTIVE); });
  return transaction.set_record(volume::RecordTable::kServer, kSealedRecordsId, {});
}

ReplyTask<pb::DecideMove> decide_move(Context& context, rpc::Call& call,
                                      pb::DecideMove::Request decision) {
  call.mark_parked();
  LocalVolume& local = context.volumes.get_volume(VolumeId{decision.volume_id()});
  ++local.transfer_count;
  const ScopeGuard lock = co_await local.incoming_lock.acquire_permit(context.loop);
  pb::DecideMove::Reply reply;
  TargetAction action = plan_target_action(local.get_status(), decision);
  const StoredCopy& copy = action == TargetAction::kConfirm ? local.read_write : local.incoming;
  if (is_from_other_source(copy, call)) action = TargetAction::kRefuse;
  if (action != TargetAction::kRefuse)
    CO_TRY(check_move_decider(context, call, decision.volume_id(), copy));
  switch (action) {
    case TargetAction::kRefuse:
      if (decision.fencing_number() != 0 && context.closed_partition_count > 0) {
        co_return make_error(ErrorCode::kUnavailable,
                             "the copy may be on a partition that {} has not opened",
                             context.self.name);
      }
      co_return reply;
    case TargetAction::kDiscard:
      CO_TRY(co_await context.volumes.remove_copy(local, local.incoming));
      co_return reply;
    case TargetAction::kPublish:
      // A standby stays until the job ends, but its request results must answer no retry.
      if (local.standby.partition == local.incoming.partition) {
        CO_TRY(
            co_await context.volumes.commit(local.incoming, [](volume::Transaction& transaction) {
              transaction.erase_request_results();
              return Result<>{};
            }));
      }
      CO_TRY(co_await inherit_fencing_number(context, local.incoming, decision.fencing_number()));
      context.files.resume_callbacks(local.id);
      context.files.inherit_lock_holds(decision);
      if (decision.has_callbacks()) context.files.inherit_leases(local.id, Clock::now());
      local.received_job_id = decision.job_id();
      CO_TRY(co_await context.volumes.activate_copy(
          local, local.incoming, local.read_write,
          std::bind_front(publish_copy, local.entry
                                            ? local.entry->name()
                                            : local.incoming.get_metadata()->volume().name())));
      break;
    case TargetAction::kConfirm:
      if (!decision.has_callbacks() && local.received_job_id == decision.job_id() &&
          local.read_write && local.read_write.get_state().job_id() == decision.job_id()) {
        context.files.end_inherited_leases(local.id);
      }
      break;
  }
  if (!local.read_write)  // It has left again during the suspension, so the job has ended.
    co_return make_error(ErrorCode::kUnavailable, "volume {} has left", local.get_name());
  reply.set_is_published(true);
  reply.set_store_id(local.read_write.partition->get_store_id());
  co_return reply;
}

}  // namespace

Task<StepResult> abandon_move(Context& context, LocalVolume& local, const pb::VolumeEntry& entry) {
  const ScopeGuard lock = co_await local.incoming_lock.acquire_permit(context.loop);
  if (local.read_write && local.read_write.get_state().job_id() >= entry.job().id())
    co_return std::nullopt;
  if (local.incoming.is_usable() && local.incoming.get_state().fencing_number() != 0) {
    CO_TRY(co_await context.volumes.commit_state(local, local.incoming, [](pb::CopyState& state) {
      state.set_phase(pb::COPY_PHASE_DISOWNED);
    }));
    local.displaced.push_back(std::exchange(local.incoming, {}));
    context.volumes.publish_volume(local);
  }
  local.failed_job_id = entry.job().id();
  co_return make_completion(
      entry, make_error(ErrorCode::kOffline, "the store of volume {} was retired", entry.name()));
}

void add_move_handlers(rpc::Server& server, Context& context) {
  add_task_handler<pb::StageMove>(server, context, stage_move);
  add_task_handler<pb::DecideMove>(server, context, decide_move);
}

}  // namespace cellfs::fileserver
