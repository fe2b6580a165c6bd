#include <tuple>
#include <vector>
#include "base/log.h"
#include "fileserver/jobs/cancellation.h"
#include "fileserver/jobs/move.h"
#include "fileserver/jobs/move_protocol.h"
#include "fileserver/jobs/pull.h"
#include "fileserver/standby/fill.h"
#include "fileserver/standby/standby_control.h"
#include "fileserver/volumes/last_use.h"
#include "volume/size_estimate.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kUnreachableTimeout = 60s;
constexpr Duration kMaxTermEndDuration = 2s;  // While writes wait.
constexpr int kMaxHandoffAttemptCount = 10;

Task<Result<pb::StageMove::Reply>> call_stage_move(rpc::Channel& target,
                                                   pb::StageMove::Request request,
                                                   TimePoint deadline) {
  co_return co_await target.call_until_admitted<pb::StageMove>(request, deadline);
}

// The disk space of the contents, and of what the snapshots from `oldest` on retain besides.
Task<Result<uint64_t>> measure_volume(Context& context, LocalVolume& local, StoredCopy copy,
                                      volume::SnapshotPin oldest, volume::SnapshotPin newest) {
  const uint64_t live_bytes = volume::estimate_stored_bytes(copy.volume->get_info().usage);
  volume::HistoryMeter meter(copy.volume, SnapshotId{oldest->id()}, SnapshotId{newest->id()});
  const uint64_t job_id = local.entry->job().id();
  for (bool is_complete = false; !is_complete; ++local.measurement_step_count) {
    CO_TRY_ASSIGN(is_complete,
                  co_await context.workers.run_work(*copy.partition, WorkKind::kTransfer,
                                                    [&] { return meter.run_step(); }));
    if (!local.is_job_active(job_id))
      co_return make_error(ErrorCode::kCancelled, "job {} was cancelled", job_id);
    local.required_bytes = live_bytes + meter.get_byte_count();
  }
  co_return local.required_bytes;
}

pb::DecideMove::Request make_source_decision(const LocalVolume& local,
                                             const pb::VolumeEntry& entry) {
  pb::DecideMove::Request decision =
      make_decision(entry, local.read_write ? local.read_write.get_state() : pb::CopyState());
  decision.mutable_unrenewed_holders()->Assign(local.unrenewed_holders.begin(),
                                               local.unrenewed_holders.end());
  return decision;
}

// The target acknowledges changes from then on, so no client may still rely on this server.
ReplyTask<pb::DecideMove> send_final_decision(Context& context, const pb::VolumeEntry& entry,
                                              pb::DecideMove::Request decision) {
  if (decision.fencing_number() != 0 && !is_move_within_server(entry.job()))
    co_await break_callbacks(context, VolumeId{entry.id()});
  CO_TRY_ASSIGN(rpc::Channel* const target, context.peers.get_channel(entry.job().target_server()));
  co_return co_await target->call_until_admitted<pb::DecideMove>(
      decision, Clock::now() + kUnreachableTimeout);
}

Task<Result<pb::VolumeRecords>> export_records(Context& context, StoredCopy copy) {
  co_return co_await context.workers.run_work(*copy.partition, WorkKind::kUrgent,
                                              [&] { return copy.volume->export_records(); });
}

// Runs until `throttle` is destroyed.
Task<> pause_writers(Context& context, LocalVolume& local,
                     std::weak_ptr<const WriterThrottle> throttle) {
  while (!throttle.expired()) {
    ScopeGuard write_block = context.volumes.block_writes(local);
    const Duration pause_duration = throttle.lock()->get_pause_duration();
    co_await context.loop.sleep_for(pause_duration);
    write_block.reset();
    co_await context.loop.sleep_for(WriterThrottle::kRunDuration);
  }
}

// Brings the target's hidden copy up to date.
class MoveSender {
 public:
  MoveSender(Context& context, LocalVolume& local, const pb::VolumeEntry& entry)
      : context_(context), local_(local), entry_(entry), copy_(local.read_write) {}

  // On failure the volume is not handed off, unless its partition has failed.
  Task<Result<>> attempt_move() {
    const TimePoint queueing_time = Clock::now();
    CO_TRY_ASSIGN(
        ScopeGuard permit,
        co_await acquire_job_permit(context_, local_, entry_.job().id(), &SourcePermits::moves));
    reply_time_ += Clock::now() - queueing_time;
    sent_snapshot_ = {};  // The target skips what it has.
    CO_TRY(co_await send_until_converged());
    CO_TRY_ASSIGN(const ScopeGuard no_fill, co_await impose_demand(JobDemand::kNoFill));
    if (entry_.has_standby()) CO_TRY(co_await send_until_converged());  // It may have waited.
    permit.reset();  // The rest transfers little, and mostly waits for clients.
    CO_TRY(co_await prepare_departure());
    ScopeGuard single_copy;
    if (!local_.standby_lease_expiry || has_eviction_failed_) {
      CO_TRY_ASSIGN(single_copy, co_await impose_demand(JobDemand::kSingleCopy));
    }
    ++handoff_attempt_count_;
    CO_TRY(co_await send_until_converged());
    ScopeGuard write_block;
    if (!single_copy) {
      // The standby keeps every acknowledged write until the handoff.
      write_block = context_.volumes.block_writes(local_);
      auto demand = co_await impose_demand(JobDemand::kSingleCopy, kMaxTermEndDuration);
      has_eviction_failed_ = !demand;
      if (!demand) co_return make_error(ErrorCode::kUnavailable, "{}", demand.error().message);
      single_copy = *std::move(demand);
    }
    CO_TRY(co_await hand_off());
    write_block.reset();
    context_.files.resume_callbacks(local_.id);  // Also forgets the volume's holds and orphans.
    if (!is_move_within_server(entry_.job())) co_await transfer_callbacks();
    co_return {};
  }

  // Returns when the standby's term has ended. A promotion also ends the job.
  Task<Result<>> attempt_switchover() {
    CO_TRY(co_await prepare_departure());
    CO_TRY_ASSIGN(pb::VolumeRecords exported,
                  co_await run_until_cancelled(export_records(context_, copy_)));
    const auto records = std::make_shared<const pb::VolumeRecords>(std::move(exported));
    local_.switchover_records = records;
    // A proposal cannot be withdrawn, and the standby may fail while it waits for a majority.
    const TimePoint start_time = Clock::now();
    while (!co_await context_.standbys->confirm_majority(start_time)) {
      if (!local_.is_job_active(entry_.job().id())) co_return {};
    }
    // The standby could lack later writes, which it cannot tell from lost ones after a reboot.
    ScopeGuard write_block = context_.volumes.block_writes(local_);
    Timer block_timer(context_.loop);  // The majority may have been lost again.
    block_timer.start_at(Clock::now() + kMaxTermEndDuration, [&] { write_block.reset(); });
    // This commit waits for the standby, and so gets one evicted that has just failed. Its snapshot
    // shortens this copy's catch-up, for which writers wait. A next standby needs the older base.
    const bool advances_base = local_.entry && local_.entry->next_standby_server().empty();
    CO_TRY(co_await run_until_cancelled(
        context_.volumes.commit(copy_, [advances_base](volume::Transaction& transaction) {
          transaction.raise_epoch(transaction.get_metadata().epoch() + 1);
          return advances_base ? take_optional_snapshot(transaction, kStandbyLabel) : Result<>();
        })));
    if (local_.entry && is_switchover(*local_.entry))
      std::ignore = co_await impose_demand(JobDemand::kSwitchover);
    co_return {};
  }

  bool should_retry() const {
    return !has_stalled_ && handoff_attempt_count_ < kMaxHandoffAttemptCount &&
           Clock::now() - reply_time_ < kUnreachableTimeout;
  }

  // Sends the current contents. With a `fencing_number`, the target seals them.
  Task<Result<>> send_round(uint64_t fencing_number, TimePoint deadline) {
    // The label keeps the target's base, so that a restarted source need not start again.
    LabelChanges labels;
    if (base_) labels[make_job_label(entry_.job().id())] = SnapshotId{base_->id()};
    CO_TRY_ASSIGN(const volume::SnapshotPin newest,
                  co_await run_until_cancelled(context_.volumes.take_snapshot(copy_, labels)));
    pb::StageMove::Request request;
    request.set_job_id(entry_.job().id());
    request.set_store_id(entry_.job().target_store_id());
    std::vector<volume::SnapshotPin> unsent_snapshots;
    const auto metadata = copy_.get_metadata();
    request.set_first_comparable_epoch(metadata->first_comparable_epoch());
    for (const pb::Snapshot& snapshot : metadata->snapshots()) {
      if (std::ranges::none_of(snapshot.labels(), moves_with_volume)) continue;
      if (is_passed_standby_base(snapshot)) continue;
      if (snapshot.id() < metadata->first_comparable_epoch() && is_dispensable(snapshot)) continue;
      *request.add_snapshots() = snapshot;
      if (SnapshotId{snapshot.id()} <= sent_snapshot_ || snapshot.id() >= newest->id()) continue;
      const auto pin = copy_.volume->pin_snapshot(SnapshotId{snapshot.id()});
      if (pin) unsent_snapshots.push_back(*pin);
    }
    if (required_bytes_ == 0) {
      const auto& oldest = unsent_snapshots.empty() ? newest : unsent_snapshots.front();
      CO_TRY_ASSIGN(required_bytes_, co_await run_until_cancelled(
                                         measure_volume(context_, local_, copy_, oldest, newest)));
      reply_time_ = Clock::now();
    }
    request.set_required_bytes(required_bytes_);
    for (const volume::SnapshotPin& pin : unsent_snapshots)
      CO_TRY(co_await send_snapshot(request, pin, deadline));
    if (fencing_number != 0) {
      CO_TRY_ASSIGN(sealed_records_, co_await export_records(context_, copy_));
      request.set_fencing_number(fencing_number);
      request.set_is_rolled_back(copy_.is_handed_off());
      request.set_last_use_time_ns(get_last_use_time_ns(context_, local_));
      request.set_is_removed(entry_.purge_time_ns() != 0);
      const std::string bytes = sealed_records_.SerializeAsString();
      set_next_records_part(request, bytes);
      while (request.has_more_records()) {
        CO_TRY(co_await send_snapshot(request, newest, deadline));
        // Unlike a difference, the records would be no smaller in another attempt.
        deadline = std::max(deadline, Clock::now() + kMaxHandoffDuration);
        set_next_records_part(request, bytes);
      }
    }
    co_return co_await send_snapshot(std::move(request), newest, deadline);
  }

 private:
  template <typename T>
  Task<Result<T>> run_until_cancelled(Task<Result<T>> task) {
    return run_cancellable(context_, local_, entry_.job().id(), std::move(task), kStallTimeout);
  }

  // The wait does not count towards kUnreachableTimeout.
  Task<Result<ScopeGuard>> impose_demand(JobDemand demand, std::optional<Duration> timeout = {}) {
    const TimePoint start_time = Clock::now();
    auto guard = co_await context_.standbys->impose_demand(
        local_.id, entry_.job().id(), demand, timeout ? start_time + *timeout : TimePoint::max());
    reply_time_ += Clock::now() - start_time;
    co_return guard;
  }

  // A mount with open files confirms the end of its callbacks once it has new ones, so the target
  // serves reads before that. Its acknowledgements wait for the final decision.
  Task<> transfer_callbacks() {
    const auto has_ended = std::make_shared<std::atomic<bool>>(false);
    context_.files.break_volume_callbacks(local_.id, [has_ended] { *has_ended = true; });
    const Result<rpc::Channel*> target = get_target();
    if (*has_ended || !target_inherits_callbacks_ || !target) co_return;
    pb::DecideMove::Request decision = make_source_decision(local_, entry_);
    decision.set_has_callbacks(true);
    // After a failure, the final decision publishes the copy.
    std::ignore = co_await (*target)->call_until_admitted<pb::DecideMove>(
        decision, Clock::now() + kMaxHandoffDuration);
  }

  // A fill can label a snapshot that the target has passed. The standby then needs an older base.
  bool is_passed_standby_base(const pb::Snapshot& snapshot) {
    if (std::ranges::count(snapshot.labels(), kStandbyLabel) == 0) return false;
    if (!base_ || snapshot.id() >= base_->id()) sent_standby_base_id_ = snapshot.id();
    return snapshot.id() != sent_standby_base_id_ &&
           std::ranges::count_if(snapshot.labels(), moves_with_volume) == 1;
  }

  // Sending a snapshot from before a loss of metadata compares all of the volume's nodes.
  bool is_dispensable(const pb::Snapshot& snapshot) const {
    return std::ranges::none_of(snapshot.labels(), [this](const std::string& label) {
      return is_user_label(label) || label == make_release_label(entry_.release());
    });
  }

  Task<Result<>> prepare_departure() {
    // Absent clients' leases end here, so that no writer waits for them after the handoff.
    co_await break_callbacks(context_, local_.id);
    if (!local_.standby_lease_expiry) co_return {};
    // The volume has one copy from its departure until the standby has caught up from this base.
    co_return co_await run_until_cancelled(advance_standby_base(context_, copy_));
  }

  Task<Result<uint64_t>> send_unsealed_round() {
    const uint64_t sent_bytes = local_.sent_bytes;
    CO_TRY(co_await send_round(0, Clock::now() + kTransferTimeout));
    co_return local_.sent_bytes - sent_bytes;
  }

  Task<Result<>> send_until_converged() {
    return run_copy_rounds(context_, local_, throttle_, [this] { return send_unsealed_round(); });
  }

  Task<Result<>> send_snapshot(pb::StageMove::Request request, volume::SnapshotPin pin,
                               TimePoint deadline) {
    CO_TRY_ASSIGN(rpc::Channel* const target, get_target());
    *request.mutable_source() = make_source(context_, copy_, SnapshotId{pin->id()});
    request.mutable_source()->set_allows_salvage(true);
    const uint64_t sent_bytes = local_.sent_bytes;
    const TimePoint start_time = Clock::now();
    const auto reply =
        co_await run_until_cancelled(call_stage_move(*target, std::move(request), deadline));
    has_stalled_ = !reply && reply.error().code == ErrorCode::kTimeout &&
                   Clock::now() - start_time > kStallTimeout;
    if (reply || local_.sent_bytes != sent_bytes) {
      reply_time_ = Clock::now();
      possible_bases_.push_back(pin);
    }
    CO_TRY(reply);
    target_store_id_ = reply->store_id();
    target_inherits_callbacks_ = reply->inherits_callbacks();
    // The target may not have heard of it yet.
    if (context_.peers.is_retired(target_store_id_)) {
      co_return make_error(ErrorCode::kOffline, "the target's store {:016x} is retired",
                           target_store_id_);
    }
    sent_snapshot_ = SnapshotId{pin->id()};
    if (!base_ || base_->id() < pin->id()) base_ = std::move(pin);
    std::erase_if(possible_bases_, [&](const auto& base) { return base->id() <= base_->id(); });
    co_return {};
  }

  Task<Result<>> hand_off() {
    CO_TRY_ASSIGN(const rpc::Channel* const target, get_target());
    CO_TRY_ASSIGN(const ScopedClaim claim,
                  co_await context_.claims.acquire_scoped_claim(make_job_claim(entry_, "move")));
    CO_TRY(check_movable(copy_.get_status()));
    const std::optional<TimePoint> service_start = context_.table.find_service_start(local_.id);
    local_.unrenewed_holders.clear();
    ScopeGuard write_block = context_.volumes.block_writes(local_);
    CO_TRY(co_await send_round(claim->fencing_number, Clock::now() + kMaxHandoffDuration));

    pb::CopyState state;
    state.set_phase(pb::COPY_PHASE_HANDED_OFF);
    state.set_job_id(entry_.job().id());
    state.set_fencing_number(claim->fencing_number);
    state.set_target_store_id(target_store_id_);
    state.mutable_handed_off_to()->set_server(target->get_endpoint().name);
    state.mutable_handed_off_to()->set_address(target->get_endpoint().address);
    state.mutable_handed_off_to()->set_generation(entry_.generation() + 1);
    Result<> committed = co_await context_.volumes.commit(
        copy_,
        context_.claims.make_guard(*claim, [&](volume::Transaction& transaction) -> Result<> {
          TRY(copy_.partition->check_usable());
          edit_state(transaction, [&](pb::CopyState& stored) { stored.MergeFrom(state); });
          return {};
        }));
    if (!committed && committed.error().code == ErrorCode::kOutcomeUnknown) {
      local_.uncertain_handoff_job_id = entry_.job().id();
    }
    write_block.reset();  // Publishes the redirect, so no later renewal succeeds here.
    if (committed && service_start) {
      local_.unrenewed_holders =
          context_.files.list_unrenewed_holders(local_.id, sealed_records_, *service_start);
    }
    co_return committed;
  }

  Result<rpc::Channel*> get_target() {
    return context_.peers.get_channel(entry_.job().target_server());
  }

  Context& context_;
  LocalVolume& local_;
  const pb::VolumeEntry& entry_;
  StoredCopy copy_;
  SnapshotId sent_snapshot_{};  // In this attempt.
  volume::SnapshotPin base_;    // The newest that the target has confirmed.
  // Later ones that it may have. If its base were deleted, it would need a full copy.
  std::vector<volume::SnapshotPin> possible_bases_;
  pb::VolumeRecords sealed_records_;
  uint64_t target_store_id_ = 0;
  uint64_t required_bytes_ = 0;
  bool target_inherits_callbacks_ = false;
  bool has_stalled_ = false;
  uint64_t sent_standby_base_id_ = 0;
  // The next attempt then waits for a majority before it makes clients wait.
  bool has_eviction_failed_ = false;
  std::shared_ptr<WriterThrottle> throttle_ = std::make_shared<WriterThrottle>();
  TimePoint reply_time_ = Clock::now();
  int handoff_attempt_count_ = 0;
};

}  // namespace

Task<Result<>> run_copy_rounds(Context& context, LocalVolume& local,
                               std::shared_ptr<WriterThrottle> throttle,
                               std::function<Task<Result<uint64_t>>()> send_round) {
  CopyRounds rounds;
  TimePoint start_time;
  do {
    start_time = Clock::now();
    CO_TRY_ASSIGN(const uint64_t sent_bytes, co_await send_round());
    const bool was_throttled = throttle->get_pause_duration() > 0s;
    throttle->finish_round(sent_bytes);
    if (!was_throttled && throttle->get_pause_duration() > 0s)
      spawn_task(pause_writers(context, local, throttle));
  } while (!rounds.finish_round(Clock::now() - start_time));
  co_return {};
}

Task<StepResult> copy_to_target(Context& context, LocalVolume& local,
                                const pb::VolumeEntry& entry) {
  MoveSender sender(context, local, entry);
  while (true) {
    const Result<> moved =
        co_await (is_switchover(entry) ? sender.attempt_switchover() : sender.attempt_move());
    // A failed sync may have stored the handoff, so only the plan can tell what follows.
    if (moved || !local.read_write || !check_movable(local.read_write.get_status()))
      co_return std::nullopt;
    log_warning("cannot move volume {}: {}", entry.name(), moved.error().message);
    const bool can_succeed = is_transient(moved.error()) || moved.error().code == ErrorCode::kStale;
    if (!can_succeed || !sender.should_retry()) {
      local.failed_move_job_id = entry.job().id();
      co_return make_completion(entry, moved);
    }
    co_await context.loop.sleep_for(kRetryInterval);
  }
}

bool awaits_move_partition(const Context& context, const pb::VolumeEntry& entry) {
  if (!is_move_within_server(entry.job()))
    return context.closed_partition_count > 0 && !context.peers.is_retired(entry.store_id());
  return std::ranges::any_of(std::array{entry.store_id(), entry.job().target_store_id()},
                             [&](uint64_t store_id) {
                               return !context.peers.is_retired(store_id) &&
                                      std::ranges::count(context.volumes.get_partitions(), store_id,
                                                         &ServedPartition::get_store_id) == 0;
                             });
}

Task<StepResult> repeat_handoff(Context& context, LocalVolume& local,
                                const pb::VolumeEntry& entry) {
  CO_TRY(co_await send_final_decision(context, entry,
                                      make_decision(entry, local.read_write.get_state())));
  co_return std::nullopt;
}

Task<StepResult> send_move_decision(Context& context, LocalVolume& local,
                                    const pb::VolumeEntry& entry) {
  // Aborting the move would take the volume offline if the next start finds the handoff stored.
  if (local.uncertain_handoff_job_id == entry.job().id() &&
      !context.peers.is_retired(entry.store_id())) {
    co_return make_error(ErrorCode::kOffline, "the move continues when {} restarts",
                         context.self.name);
  }
  const pb::CopyState state = local.read_write ? local.read_write.get_state() : pb::CopyState();
  const pb::DecideMove::Request decision = make_source_decision(local, entry);
  if (decision.fencing_number() != 0 && context.peers.is_retired(state.target_store_id())) {
    co_return make_completion(
        entry, make_error(ErrorCode::kOffline, "the store that volume {} moved to was retired",
                          entry.name()));
  }
  CO_TRY_ASSIGN(const auto reply, co_await send_final_decision(context, entry, decision));
  if (reply.is_published()) {
    pb::JobCompletion completion = make_completion(entry);
    completion.set_store_id(reply.store_id());
    co_return completion;
  }
  if (decision.fencing_number() != 0 && local.read_write.is_usable()) {
    if (local.read_write.get_state().job_id() != state.job_id()) co_return std::nullopt;
    // The target lost its sealed copy. It may have accepted writes first, so the volume that it
    // now gets stays offline until an operator restores it or accepts that.
    MoveSender sender(context, local, entry);
    CO_TRY(co_await sender.send_round(decision.fencing_number(), Clock::now() + kTransferTimeout));
    co_return std::nullopt;
  }
  co_return make_completion(entry, make_error(ErrorCode::kOffline, "volume {} is offline on {}",
                                              entry.name(), context.self.name));
}

}  // namespace cellfs::fileserver
