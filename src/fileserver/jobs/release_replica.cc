#include "base/repeated_field.h"
#include "fileserver/jobs/pull.h"
#include "fileserver/jobs/release.h"
#include "fileserver/jobs/transfer_permit.h"
#include "fileserver/peer_access.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kSourceStallTimeout = 5s;

bool can_extend(const StoredCopy& copy, const pb::SnapshotSource& source) {
  return copy && is_intact(copy.get_status()) &&
         copy.get_metadata()->volume().incarnation() == source.incarnation();
}

bool has_published(const StoredCopy& copy, const pb::SnapshotSource& source) {
  return can_extend(copy, source) &&
         has_labelled_snapshot(*copy.get_metadata(), SnapshotId{source.snapshot_id()});
}

bool has_sealed(const StoredCopy& copy, const pb::SnapshotSource& source) {
  if (!can_extend(copy, source)) return false;
  const pb::Staging staging = copy.get_metadata()->staging();
  return staging.is_sealed() && staging.snapshot().id() == source.snapshot_id();
}

bool is_staged(const LocalVolume& local, const pb::SnapshotSource& source) {
  return has_published(local.replica, source) || has_sealed(local.replica, source) ||
         has_published(local.staged_replica, source);
}

// Requires local.replica_lock. Afterwards is_staged holds.
Task<Result<>> stage_snapshot(Context& context, LocalVolume& local, pb::SnapshotSource source,
                              Duration stall_timeout = Duration::max()) {
  if (is_staged(local, source)) co_return {};
  const WorkKind kind = choose_transfer_kind(local, context.self.name);
  if (can_extend(local.replica, source)) {
    auto pulled = co_await pull_difference(context, local.replica, source, kind, {}, stall_timeout);
    if (pulled) co_return {};
    if (!needs_full_stream(pulled.error())) co_return std::unexpected(pulled.error());
  }
  if (!can_extend(local.staged_replica, source)) {
    CO_TRY(co_await context.volumes.remove_copy(local, local.staged_replica));
    CO_TRY_ASSIGN(local.staged_replica, create_hidden_copy(context, source, /*is_replica=*/true));
  }
  const auto pulled =
      co_await pull_difference(context, local.staged_replica, source, kind, {}, stall_timeout);
  // The next attempt may choose another partition. A copy that holds a release must stay.
  const bool needs_other_partition = !pulled && pulled.error().code == ErrorCode::kNoSpace &&
                                     local.staged_replica.get_metadata()->snapshots().empty();
  if (needs_other_partition || (!pulled && needs_full_stream(pulled.error()))) {
    CO_TRY(co_await context.volumes.remove_copy(local, local.staged_replica));
  }
  CO_TRY(pulled);
  co_return co_await publish_received(context, local.staged_replica, {});
}

// In the order in which a catch-up asks them.
std::vector<pb::SnapshotSource> list_holders(const pb::VolumeEntry& entry,
                                             const std::string& self_name,
                                             const pb::SnapshotSource& release) {
  std::vector<pb::SnapshotSource> holders;
  const auto add_holder = [&](const std::string& server, bool is_replica) {
    holders.push_back(release);
    holders.back().set_server(server);
    holders.back().set_is_replica(is_replica);
  };
  const auto* self = find_element(entry.replicas(), self_name, &pb::ReplicaEntry::server);
  if (find_element(entry.replicas(), self->fill_server(), &pb::ReplicaEntry::server) != nullptr)
    add_holder(self->fill_server(), /*is_replica=*/true);
  add_holder(entry.server(), /*is_replica=*/false);
  for (const pb::ReplicaEntry& replica : entry.replicas()) {
    if (replica.server() != self_name) add_holder(replica.server(), /*is_replica=*/true);
  }
  return holders;
}

Task<Result<>> stage_from_any_holder(Context& context, LocalVolume& local,
                                     const pb::VolumeEntry& entry, pb::SnapshotSource source) {
  if (is_staged(local, source)) co_return {};
  const CopySlots copies = {&local.replica, &local.staged_replica};
  ScopeGuard permit =
      co_await acquire_transfer_permit(context.loop, context.catch_up_permits, copies);
  Result<> result;
  std::vector<pb::SnapshotSource> stalled_holders;
  for (const pb::SnapshotSource& holder : list_holders(entry, context.self.name, source)) {
    result = co_await stage_snapshot(context, local, holder, kSourceStallTimeout);
    if (result) co_return {};
    if (is_source_stall(result.error())) stalled_holders.push_back(holder);
  }
  if (stalled_holders.empty()) co_return result;
  // Their disks may only be slow. This wait must not delay the volumes that have a healthy holder.
  permit.reset();
  permit = co_await acquire_transfer_permit(context.loop, context.stalled_catch_up_permits, copies);
  for (const pb::SnapshotSource& holder : stalled_holders) {
    result = co_await stage_snapshot(context, local, holder);
    if (result) break;
  }
  co_return result;
}

pb::SnapshotSource describe_release(const pb::VolumeEntry& entry) {
  pb::SnapshotSource source;
  source.set_volume_id(entry.id());
  source.set_volume_name(entry.name());
  source.set_incarnation(entry.release_incarnation());
  source.set_snapshot_id(entry.release_snapshot_id());
  return source;
}

// Follows the staging of the release. One commit, so readers see the old release or the new one.
Task<Result<>> switch_release(Context& context, LocalVolume& local, const pb::VolumeEntry& entry) {
  const pb::SnapshotSource source = describe_release(entry);
  const std::string label = make_release_label(entry.release());
  const auto add_label = [&](volume::Transaction& transaction) {
    edit_state(transaction, [](pb::CopyState& state) { state.Clear(); });
    return transaction.set_label(label, SnapshotId{source.snapshot_id()});
  };
  if (has_sealed(local.replica, source)) {
    CO_TRY(co_await publish_received(context, local.replica, label));
  } else if (has_published(local.replica, source)) {
    CO_TRY(co_await context.volumes.commit(local.replica, add_label));
  } else if (has_published(local.staged_replica, source)) {
    CO_TRY(co_await context.volumes.activate_copy(local, local.staged_replica, local.replica,
                                                  add_label));
  } else {
    co_return make_error(ErrorCode::kOffline, "the copy that staged release {} is no longer intact",
                         entry.release());
  }
  context.volumes.publish_volume(local);
  context.files.break_release_callbacks(local.id);
  co_return {};
}

ReplyTask<pb::StageRelease> stage_release(Context& context, rpc::Call& call,
                                          pb::StageRelease::Request request) {
  call.mark_parked();
  const pb::VolumeEntry& entry = request.entry();
  CO_TRY(check_sender(context, call, entry.id(), request.source()));
  LocalVolume& local = context.volumes.get_volume(VolumeId{entry.id()});
  ++local.transfer_count;
  local.last_release_job_id = std::max(local.last_release_job_id, entry.job().id());
  const ScopeGuard lock = co_await local.replica_lock.acquire_permit(context.loop);
  if (entry.job().id() < local.last_release_job_id) {
    co_return make_error(ErrorCode::kConflict, "release job {} has ended", entry.job().id());
  }
  // Staging the next release discards the previous one, unless the copy has switched to it.
  if (local.get_replica_release() < entry.release() && is_staged(local, describe_release(entry))) {
    CO_TRY(co_await switch_release(context, local, entry));
  }
  CO_TRY(co_await stage_snapshot(context, local, request.source()));
  co_return {};
}

}  // namespace

Task<Result<>> catch_up_replica(Context& context, LocalVolume& local) {
  if (local.replica && is_lagging_temporary_replica(local.entry.get(), context.self.name,
                                                    *local.replica.get_metadata())) {
    context.volumes.publish_volume(local);
    context.files.break_release_callbacks(local.id);
  }
  const ScopeGuard lock = co_await local.replica_lock.acquire_permit(context.loop);
  const auto entry = local.entry;
  if (plan_replica_step(context.self.name, entry.get(), local.get_status()) != Step::kCatchUp) {
    co_return {};
  }
  CO_TRY(co_await stage_from_any_holder(context, local, *entry, describe_release(*entry)));
  co_return co_await switch_release(context, local, *entry);
}

void add_replica_handlers(rpc::Server& server, Context& context) {
  add_task_handler<pb::StageRelease>(server, context, stage_release);
  add_task_handler<pb::MeasureDifference>(server, context, handle_measure_difference);
}

}  // namespace cellfs::fileserver
