#include "base/repeated_field.h"
#include "fileserver/maintenance/handlers.h"
#include "fileserver/peer_access.h"
#include "fileserver/volumes/labels.h"
#include "fileserver/volumes/last_use.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kMaxPageBytes = 256 * kKiB;
constexpr Duration kCatchUpProblemLifetime = 30s;  // A longer attempt is probably advancing.

bool is_created_by_running_restore(const LocalVolume& local) {
  return !local.read_write && local.entry && local.entry->store_id() == 0 &&
         local.entry->job().kind() == pb::JOB_KIND_RESTORE;
}

// Nothing for a copy that is neither present nor expected here.
std::optional<pb::VolumeState> get_volume_state(Context& context, const LocalVolume& local,
                                                bool is_replica) {
  const auto online = context.volumes.get_online_copy(local, is_replica);
  if (online) {
    return !is_replica && context.claims.is_claimed(local.id) ? pb::VOLUME_STATE_CLAIMED
                                                              : pb::VOLUME_STATE_ONLINE;
  }
  switch (online.error().code) {
    case ErrorCode::kNeedsRepair:
      return pb::VOLUME_STATE_NEEDS_REPAIR;
    case ErrorCode::kUnavailable:
    case ErrorCode::kOffline:
      if (is_created_by_running_restore(local)) return std::nullopt;
      return pb::VOLUME_STATE_OFFLINE;
    case ErrorCode::kClaimed:  // It is moving between two partitions, unless it has yet to arrive.
      return local.read_write ? std::optional(pb::VOLUME_STATE_CLAIMED) : std::nullopt;
    case ErrorCode::kMoved:
      // A tool that listed the target before the move must still find the volume here.
      if (local.read_write || Clock::now() < local.listing_expiry_time) {
        return pb::VOLUME_STATE_HANDED_OFF;
      }
      return std::nullopt;
    default:
      return std::nullopt;
  }
}

void describe_contents(const StoredCopy& copy, bool includes_snapshots, pb::LocalVolume& result) {
  const volume::VolumeInfo info = copy.volume->get_info();
  result.set_store_id(copy.partition->get_store_id());
  result.set_incarnation(info.metadata->volume().incarnation());
  result.set_volume_version(info.usage.version);
  result.set_epoch(info.metadata->epoch());
  result.set_release(get_current_release(*info.metadata));
  result.set_used_bytes(info.usage.used_bytes);
  result.set_file_count(info.usage.file_count);
  *result.mutable_settings() = info.metadata->settings();
  if (includes_snapshots) *result.mutable_snapshots() = info.metadata->snapshots();
}

void describe_stored_copy(const LocalCopyStatus& copy, bool includes_snapshots,
                          pb::StoredCopyInfo& info) {
  info.set_volume_id(copy.metadata->volume().id());
  info.set_name(copy.metadata->volume().name());
  info.set_store_id(copy.store_id);
  info.set_incarnation(copy.get_incarnation());
  info.set_volume_version(copy.version);
  info.set_paired_term(copy.state.paired_term());
  info.set_is_standby(copy.state.phase() == pb::COPY_PHASE_STANDBY);
  info.set_is_removed(copy.state.is_removed());
  *info.mutable_settings() = copy.metadata->settings();
  info.set_job_id(copy.state.job_id());
  info.set_first_comparable_epoch(copy.metadata->first_comparable_epoch());
  info.set_epoch(copy.metadata->epoch());
  if (includes_snapshots) *info.mutable_snapshots() = copy.metadata->snapshots();
}

ReplyTask<pb::ListStoredCopies> list_stored_copies(Context& context, rpc::Call& /*call*/,
                                                   pb::ListStoredCopies::Request request) {
  constexpr int kMaxPageSize = 1000;
  const auto& volumes = context.volumes.get_volumes();
  auto [next, end] =
      request.volume_id() != 0
          ? volumes.equal_range(VolumeId{request.volume_id()})
          : std::pair(volumes.lower_bound(VolumeId{request.first_id()}), volumes.end());
  pb::ListStoredCopies::Reply reply;
  for (; next != end && reply.copies_size() < kMaxPageSize; ++next) {
    const LocalVolume& local = next->second;
    if (local.read_write && has_all_acknowledged_changes(local.read_write.get_status()))
      describe_stored_copy(local.read_write.get_status(), request.volume_id() != 0,
                           *reply.add_copies());
    if (local.standby.is_usable())
      describe_stored_copy(local.standby.get_status(), request.volume_id() != 0,
                           *reply.add_copies());
  }
  if (next != end) reply.set_next_id(std::to_underlying(next->first));
  co_return reply;
}

// Returns the size of what it added.
size_t add_copies(Context& context, const LocalVolume& local, bool includes_snapshots,
                  pb::ListLocalVolumes::Reply& reply) {
  size_t added_bytes = 0;
  for (const bool is_replica : {false, true}) {
    const auto state = get_volume_state(context, local, is_replica);
    if (!state) continue;
    pb::LocalVolume& result = *reply.add_volumes();
    result.set_id(std::to_underlying(local.id));
    result.set_name(local.get_name());
    result.set_is_replica(is_replica);
    result.set_call_cost(is_replica ? local.release_call_cost : local.read_write_call_cost);
    result.set_state(*state);
    result.set_last_use_time_ns(get_last_use_time_ns(context, local));
    const StoredCopy& copy = is_replica ? local.replica : local.read_write;
    if (copy) describe_contents(copy, includes_snapshots, result);
    if (state == pb::VOLUME_STATE_HANDED_OFF) {
      *result.mutable_handed_off_to() = copy ? copy.get_state().handed_off_to() : *local.moved_to;
    } else if (!is_replica && state != pb::VOLUME_STATE_ONLINE) {
      result.set_refused_call_count(context.table.get_refused_call_count(local.id));
    }
    added_bytes += result.ByteSizeLong();
  }
  return added_bytes;
}

ReplyTask<pb::ListLocalVolumes> list_volumes(Context& context, rpc::Call& call,
                                             pb::ListLocalVolumes::Request request) {
  CO_TRY(check_batch_size(request.volume_ids_size()));
  const auto& volumes = context.volumes.get_volumes();
  const std::set<uint64_t> selected(request.volume_ids().begin(), request.volume_ids().end());
  const auto find_next = [&](uint64_t after_id) {
    if (selected.empty()) return volumes.upper_bound(VolumeId{after_id});
    const auto id = std::find_if(selected.upper_bound(after_id), selected.end(),
                                 [&](uint64_t id) { return volumes.contains(VolumeId{id}); });
    return id == selected.end() ? volumes.end() : volumes.find(VolumeId{*id});
  };
  pb::ListLocalVolumes::Reply reply;
  auto next = find_next(request.after_id());
  for (size_t page_bytes = 0; next != volumes.end() && page_bytes < kMaxPageBytes;
       next = find_next(std::to_underlying(next->first))) {
    if (!may_inspect_volume(context, call.get_identity(), std::to_underlying(next->first)))
      continue;
    page_bytes += add_copies(context, next->second, request.includes_snapshots(), reply);
  }
  reply.set_is_complete(next == volumes.end());
  co_return reply;
}

ReplyTask<pb::GetReplicaState> get_replica_state(Context& context, rpc::Call& /*call*/,
                                                 pb::GetReplicaState::Request request) {
  CO_TRY_ASSIGN(const LocalVolume* const local, context.volumes.find_volume(request.volume_id()));
  pb::GetReplicaState::Reply reply;
  if (!local->entry) co_return reply;
  const auto* replica =
      find_element(local->entry->replicas(), context.self.name, &pb::ReplicaEntry::server);
  if (replica == nullptr) co_return reply;
  reply.set_release(replica->release());
  reply.set_is_pending(local->get_replica_release() < local->entry->release());
  if (Clock::now() - local->catch_up_failure_time < kCatchUpProblemLifetime)
    reply.set_problem(local->catch_up_problem);
  co_return reply;
}

}  // namespace

void add_listing_handlers(rpc::Server& server, Context& context) {
  add_task_handler<pb::ListStoredCopies>(server, context, list_stored_copies);
  add_task_handler<pb::ListLocalVolumes>(server, context, list_volumes);
  add_task_handler<pb::GetReplicaState>(server, context, get_replica_state);
}

}  // namespace cellfs::fileserver
