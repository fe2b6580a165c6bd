#include "base/log.h"
#include "base/random.h"
#include "fileserver/jobs/cancellation.h"
#include "fileserver/jobs/pull.h"
#include "fileserver/maintenance/check_progress.h"
#include "fileserver/maintenance/handlers.h"
#include "fileserver/maintenance/reply_limits.h"
#include "fileserver/standby/standby_control.h"
#include "volume/check.h"
#include "volume/check/copy_repair.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kCheckConcurrency = 16;

Result<StoredCopy> find_checkable_copy(Context& context, const LocalVolume& local,
                                       bool is_replica) {
  auto copy = context.volumes.get_online_copy(local, is_replica);
  if (copy || copy.error().code != ErrorCode::kNeedsRepair) return copy;
  return is_replica ? local.replica : local.read_write;
}

Task<Result<pb::CheckResult>> scan_copy(Context& context, LocalVolume* local, StoredCopy copy,
                                        pb::CheckVolumes::Request request) {
  const uint64_t repair_count = local->repair_count;
  auto result = co_await context.workers.run_work(*copy.partition, WorkKind::kCheck, [&] {
    return volume::check_volume(*copy.volume, request.scrubs_data());
  });
  // If the volume has left meanwhile, the tool needs the redirect.
  if (!result) CO_TRY(find_checkable_copy(context, *local, request.is_replica()));
  if (!result || local->repair_count != repair_count) co_return result;

  // A damaged read-only copy is replaced by its plan. A repair that was interrupted after its last
  // change leaves a healthy volume marked.
  const bool needs_repair = !result->structure_problems().empty();
  const bool needs_refill = request.is_replica() && !result->damaged_ranges().empty();
  if (needs_refill || (needs_repair != copy.get_state().needs_repair() &&
                       (needs_repair || local->write_block_count == 0))) {
    log_warning("volume {}: {} structure problems, {} damaged ranges", local->get_name(),
                result->structure_problems_size(), result->damaged_ranges_size());
    CO_TRY(co_await context.volumes.commit_state(*local, copy, [&](pb::CopyState& state) {
      state.set_needs_repair(needs_repair);
      state.set_has_damaged_data(needs_refill);
    }));
  }
  co_return result;
}

Task<Result<pb::CheckResult>> check_copy(Context& context, uint64_t volume_id,
                                         const pb::CheckVolumes::Request& request) {
  CO_TRY_ASSIGN(LocalVolume* const local, context.volumes.find_volume(volume_id));
  CO_TRY_ASSIGN(const StoredCopy copy, find_checkable_copy(context, *local, request.is_replica()));
  co_return co_await run_until_check_stalls(context, copy,
                                            scan_copy(context, local, copy, request));
}

bool has_damage(const pb::CheckResult& result) {
  return !result.structure_problems().empty() || !result.damaged_ranges().empty();
}

ReplyTask<pb::CheckStandby> request_standby_check(Context& context, StoredCopy copy,
                                                  std::string server,
                                                  pb::CheckStandby::Request request) {
  CO_TRY_ASSIGN(const volume::SnapshotPin pin, co_await context.volumes.take_snapshot(copy));
  request.set_snapshot_id(pin->id());
  CO_TRY_ASSIGN(rpc::Channel* const channel, context.peers.get_channel(server));
  co_return co_await channel->call_until_admitted<pb::CheckStandby>(
      request, Clock::now() + kTransferTimeout);
}

// Checks an in-sync standby meanwhile. One that is evicted first gets no result.
Task<Result<pb::CheckResult>> check_copies(Context& context, uint64_t volume_id,
                                           pb::CheckVolumes::Request request) {
  CO_TRY_ASSIGN(const LocalVolume* const local, context.volumes.find_volume(volume_id));
  const auto entry = local->entry;
  if (request.is_replica() || !local->standby_lease_expiry || !entry ||
      !entry->standby().is_in_sync()) {
    co_return co_await check_copy(context, volume_id, request);
  }
  const auto check_term = [local, entry]() -> Result<> {
    if (local->entry && local->entry->standby_term() == entry->standby_term()) return {};
    return make_error(ErrorCode::kUnavailable, "the standby was evicted");
  };
  pb::CheckStandby::Request standby_request;
  standby_request.set_volume_id(volume_id);
  standby_request.set_scrubs_data(request.scrubs_data());
  const auto pending = start_task(run_interruptible(
      context.loop,
      request_standby_check(context, local->read_write, entry->standby().server(), standby_request),
      check_term));
  CO_TRY_ASSIGN(pb::CheckResult result, co_await check_copy(context, volume_id, request));
  const auto reply = co_await pending;
  // A disk whose reads hang gives kTimeout. It still confirms commits, so nothing evicts it.
  const bool may_recover =
      !reply && is_transient(reply.error()) && reply.error().code != ErrorCode::kTimeout;
  if (may_recover || (!reply && !check_term())) co_return result;
  result.set_standby_server(entry->standby().server());
  if (reply) *result.mutable_standby() = reply->result();
  if (!reply) *result.mutable_standby()->mutable_error() = to_proto(reply.error());
  // A damaged volume may yet be repaired from the rest of its standby.
  if (has_damage(result.standby()) && !has_damage(result))
    context.standbys->discard_standby(local->id, entry->standby_term());
  co_return result;
}

Task<> check_volume(Context& context, const rpc::Call& call, uint64_t volume_id,
                    const pb::CheckVolumes::Request& request, pb::CheckResult& result) {
  Result<pb::CheckResult> checked = make_error(ErrorCode::kTimeout, "the call's deadline passed");
  if (Clock::now() < call.get_deadline()) {
    pb::CheckVolumes::Request options;  // Without the batch's volume IDs.
    options.set_is_replica(request.is_replica());
    options.set_scrubs_data(request.scrubs_data());
    auto task = check_copies(context, volume_id, std::move(options));
    if (!request.is_replica()) task = run_unless_isolated(context, volume_id, std::move(task));
    checked = co_await std::move(task);
  }
  if (checked) {
    result = *std::move(checked);
    context.scrubbed_bytes += result.scrubbed_bytes();
    const size_t max_bytes = kMaxListBytes / request.volume_ids_size();
    if (result.has_standby()) truncate_findings(*result.mutable_standby(), max_bytes);
    truncate_findings(result, max_bytes, request.first_range_index());
  } else {
    *result.mutable_error() = to_proto(checked.error());
  }
  result.set_volume_id(volume_id);
}

ReplyTask<pb::CheckVolumes> check_volumes(Context& context, rpc::Call& call,
                                          pb::CheckVolumes::Request request) {
  CO_TRY(check_batch_size(request.volume_ids_size()));
  call.mark_parked();
  pb::CheckVolumes::Reply reply;
  while (reply.results_size() < request.volume_ids_size()) reply.add_results();
  co_await run_concurrently(reply.results_size(), kCheckConcurrency, [&](size_t index) {
    return check_volume(context, call, request.volume_ids(index), request,
                        *reply.mutable_results(index));
  });
  co_return reply;
}

// Fails if a later attempt can get more, since the rest of the repair discards what is missing.
Task<Result<volume::RepairProgress>> take_metadata_from_standby(
    Context& context, StoredCopy copy, volume::TransactionHook guard,
    const pb::RepairVolume::Request& request) {
  if (request.standby_server().empty() || !copy.get_metadata()->has_lost_metadata() ||
      request.standby().incarnation() != copy.get_status().get_incarnation()) {
    co_return volume::RepairProgress();
  }
  volume::CopyRepair repair(*copy.volume, std::move(guard));
  CO_TRY(co_await context.workers.run_work(*copy.partition, WorkKind::kUrgent, [&] {
    return repair.find_losses(request.standby(), request.is_standby_prefix());
  }));
  pb::OpenDump::Request open;
  open.set_volume_id(request.volume_id());
  open.set_incarnation(request.standby().incarnation());
  open.set_is_standby(true);
  open.set_renewal_id(generate_random_id());
  CO_TRY_ASSIGN(rpc::Channel* const channel,
                context.peers.get_channel(request.standby_server(), PeerTraffic::kPulls));
  const DumpConsumer consumer{std::bind_front(&volume::CopyRepair::add_record, &repair),
                              [&] { return repair.finish_stream(); }};
  const Result<> pulled =
      co_await pull_dump(context, *channel, open, *copy.partition, WorkKind::kUrgent, consumer);
  if (!pulled && is_recoverable(pulled.error()))
    co_return add_context(pulled.error(), "cannot take the lost metadata from the standby");
  CO_TRY_ASSIGN(volume::RepairProgress progress,
                co_await context.workers.run_work(*copy.partition, WorkKind::kUrgent,
                                                  [&] { return repair.restore_names(); }));
  if (!pulled) {
    log_warning("cannot read the standby of volume {}: {}", copy.get_metadata()->volume().name(),
                pulled.error().message);
  }
  co_return progress;
}

// The volume is marked for the duration, so that a crash never leaves it serving half repaired.
Task<Result<std::vector<std::string>>> rebuild_structure(Context& context, LocalVolume& local,
                                                         StoredCopy copy, ClaimGrant grant,
                                                         const pb::RepairVolume::Request& request) {
  const auto set_mark = [&](bool needs_repair) {
    ++local.repair_count;
    return context.volumes.commit_state(
        local, copy, [=](pb::CopyState& state) { state.set_needs_repair(needs_repair); },
        context.claims.make_guard(grant));
  };
  const ScopeGuard write_block = context.volumes.block_writes(local);
  CO_TRY(co_await set_mark(true));
  const volume::TransactionHook guard = context.claims.make_guard(grant);
  CO_TRY_ASSIGN(volume::RepairProgress progress,
                co_await take_metadata_from_standby(context, copy, guard, request));
  auto actions = co_await context.workers.run_work(*copy.partition, WorkKind::kUrgent, [&] {
    return volume::repair_structure(*copy.volume, guard, std::move(progress));
  });
  if (actions) CO_TRY(co_await set_mark(false));
  co_return actions;
}

ReplyTask<pb::RepairVolume> repair_volume(Context& context, rpc::Call& call,
                                          pb::RepairVolume::Request request) {
  call.mark_parked();
  CO_TRY_ASSIGN(LocalVolume* const local, context.volumes.find_volume(request.volume_id()));
  CO_TRY_ASSIGN(const ClaimGrant grant,
                context.claims.renew_claim(local->id, request.fencing_number()));
  CO_TRY_ASSIGN(const StoredCopy copy, find_checkable_copy(context, *local, /*is_replica=*/false));
  pb::RepairVolume::Reply reply;
  // Damaged structure makes a paired copy fail over, and the intact one takes its place.
  if (request.rebuilds_structure() && !local->is_paired()) {
    CO_TRY_ASSIGN(const auto actions,
                  co_await rebuild_structure(context, *local, copy, grant, request));
    reply.mutable_actions()->Add(actions.begin(), actions.end());
    if (const int count = truncate_list(*reply.mutable_actions(), kMaxListBytes); count > 0)
      reply.add_actions(fmt::format("repaired {} further problems", count));
    if (!actions.empty()) co_await break_callbacks(context, local->id);
  }
  if (request.replacements().empty()) co_return reply;
  CO_TRY_ASSIGN(const uint32_t replaced_count,
                co_await context.workers.run_work(*copy.partition, WorkKind::kUrgent, [&] {
                  return volume::replace_damaged_data(*copy.volume, request.replacements(),
                                                      context.claims.make_guard(grant));
                }));
  reply.set_replaced_count(replaced_count);
  co_return reply;
}

ReplyTask<pb::DamageVolume> damage_volume(bool is_allowed, Context& context, rpc::Call& /*call*/,
                                          pb::DamageVolume::Request request) {
  if (!is_allowed) {
    co_return make_error(ErrorCode::kNotPermitted, "{} does not set allow_damage_injection",
                         context.self.name);
  }
  CO_TRY_ASSIGN(const StoredCopy copy,
                find_online_copy(context, request.volume_id(), request.is_replica()));
  CO_TRY_ASSIGN(const auto ranges,
                co_await context.workers.run_work(*copy.partition, WorkKind::kUrgent, [&] {
                  return volume::inject_damage(*copy.volume, request.seed());
                }));
  pb::DamageVolume::Reply reply;
  reply.mutable_ranges()->Add(ranges.begin(), ranges.end());
  co_return reply;
}

}  // namespace

void add_check_handlers(rpc::Server& server, Context& context, bool allows_damage_injection) {
  add_task_handler<pb::CheckVolumes>(server, context, check_volumes);
  add_task_handler<pb::RepairVolume>(server, context, repair_volume);
  add_task_handler<pb::DamageVolume>(server, context,
                                     std::bind_front(damage_volume, allows_damage_injection));
}

}  // namespace cellfs::fileserver
