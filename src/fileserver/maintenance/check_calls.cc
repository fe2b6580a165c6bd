#include "base/log.h"
#include "fileserver/maintenance/handlers.h"
#include "volume/check.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kCheckConcurrency = 16;

Result<StoredCopy> find_checkable_copy(Context& context, const LocalVolume& local,
                                       bool is_replica) {
  auto copy = context.volumes.get_online_copy(local, is_replica);
  if (copy || copy.error().code != ErrorCode::kNeedsRepair) return copy;
  return is_replica ? local.replica : local.read_write;
}

Task<Result<pb::CheckResult>> check_copy(Context& context, uint64_t volume_id,
                                         const pb::CheckVolumes::Request& request) {
  CO_TRY_ASSIGN(LocalVolume* const local, context.volumes.find_volume(volume_id));
  CO_TRY_ASSIGN(const StoredCopy copy, find_checkable_copy(context, *local, request.is_replica()));
  const uint64_t repair_count = local->repair_count;
  auto result = co_await context.workers.run_work(*copy.partition, WorkKind::kCheck, [&] {
    return volume::check_volume(*copy.volume, request.scrubs_data(),
                                [&] { context.workers.yield_to_users(); });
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

Task<> check_volume(Context& context, const rpc::Call& call, uint64_t volume_id,
                    const pb::CheckVolumes::Request& request, pb::CheckResult& result) {
  Result<pb::CheckResult> checked = make_error(ErrorCode::kTimeout, "the call's deadline passed");
  if (Clock::now() < call.get_deadline())
    checked = co_await check_copy(context, volume_id, request);
  if (checked) {
    result = *std::move(checked);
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

// The volume is marked for the duration, so that a crash never leaves it serving half repaired.
Task<Result<std::vector<std::string>>> rebuild_structure(Context& context, LocalVolume& local,
                                                         StoredCopy copy, ClaimGrant grant) {
  const auto set_mark = [&](bool needs_repair) {
    ++local.repair_count;
    return context.volumes.commit_state(
        local, copy, [=](pb::CopyState& state) { state.set_needs_repair(needs_repair); },
        context.claims.make_guard(grant));
  };
  const ScopeGuard write_block = context.volumes.block_writes(local);
  CO_TRY(co_await set_mark(true));
  auto actions = co_await context.workers.run_work(*copy.partition, WorkKind::kUrgent, [&] {
    return volume::repair_structure(*copy.volume, context.claims.make_guard(grant));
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
  if (request.rebuilds_structure()) {
    CO_TRY_ASSIGN(const auto actions, co_await rebuild_structure(context, *local, copy, grant));
    reply.mutable_actions()->Add(actions.begin(), actions.end());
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
