#include "base/log.h"
#include "fileserver/jobs/move.h"
#include "fileserver/jobs/move_protocol.h"
#include "fileserver/jobs/pull.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kUnreachableTimeout = 60s;
constexpr int kMaxHandoffAttemptCount = 10;

// Brings the target's hidden copy up to date.
class MoveSender {
 public:
  MoveSender(Context& context, LocalVolume& local, const pb::VolumeEntry& entry)
      : context_(context), local_(local), entry_(entry), copy_(local.read_write) {}

  // On failure the volume is not handed off, unless its partition has failed.
  Task<Result<>> attempt_move() {
    sent_snapshot_ = {};  // The target skips what it has.
    CO_TRY(co_await send_until_converged());
    const ScopeGuard withdrawal =
        make_scope_guard([this] { context_.files.resume_callbacks(local_.id); });
    co_await wait_for_callback(context_.loop, [this](auto on_done) {
      context_.files.withdraw_callbacks(local_.id, on_done);
    });
    CO_TRY(co_await send_until_converged());
    co_return co_await hand_off();
  }

  bool should_retry() const {
    return handoff_attempt_count_ < kMaxHandoffAttemptCount &&
           Clock::now() - reply_time_ < kUnreachableTimeout;
  }

  // Sends the current contents. With a `fencing_number`, the target seals them.
  Task<Result<>> send_round(uint64_t fencing_number, TimePoint deadline) {
    // The label keeps the target's base, so that a restarted source need not start again.
    LabelChanges labels;
    if (base_) labels[make_job_label(entry_.job().id())] = SnapshotId{base_->id()};
    CO_TRY_ASSIGN(const volume::SnapshotPin newest,
                  co_await context_.volumes.take_snapshot(copy_, labels));
    pb::StageMove::Request request;
    request.set_job_id(entry_.job().id());
    request.set_store_id(entry_.job().target_store_id());
    pb::StageMove::Request last_request = request;

    const auto metadata = copy_.get_metadata();
    for (const pb::Snapshot& snapshot : metadata->snapshots()) {
      if (std::ranges::none_of(snapshot.labels(), moves_with_volume)) continue;
      if (fencing_number != 0) *last_request.add_snapshots() = snapshot;
      if (SnapshotId{snapshot.id()} <= sent_snapshot_ || snapshot.id() >= newest->id()) continue;
      const auto pin = copy_.volume->pin_snapshot(SnapshotId{snapshot.id()});
      if (pin) CO_TRY(co_await send_snapshot(request, *pin, deadline));
    }
    if (fencing_number != 0) {
      CO_TRY_ASSIGN(const pb::VolumeRecords records,
                    co_await context_.workers.run_work(*copy_.partition, WorkKind::kUrgent, [this] {
                      return copy_.volume->export_records();
                    }));
      last_request.set_fencing_number(fencing_number);
      last_request.set_is_rolled_back(copy_.is_handed_off());
      last_request.set_is_removed(entry_.purge_time_ns() != 0);
      const std::string bytes = records.SerializeAsString();
      set_next_records_part(last_request, bytes);
      while (last_request.has_more_records()) {
        CO_TRY(co_await send_snapshot(last_request, newest, deadline));
        // Unlike a difference, the records would be no smaller in another attempt.
        deadline = std::max(deadline, Clock::now() + kMaxHandoffDuration);
        set_next_records_part(last_request, bytes);
      }
    }
    co_return co_await send_snapshot(std::move(last_request), newest, deadline);
  }

 private:
  Task<Result<>> send_until_converged() {
    CopyRounds rounds;
    TimePoint start_time;
    do {
      start_time = Clock::now();
      CO_TRY(co_await send_round(0, start_time + kTransferTimeout));
    } while (!rounds.finish_round(Clock::now() - start_time));
    co_return {};
  }

  Task<Result<>> send_snapshot(pb::StageMove::Request request, volume::SnapshotPin pin,
                               TimePoint deadline) {
    if (!local_.is_job_active(entry_.job().id())) {
      co_return make_error(ErrorCode::kCancelled, "job {} was cancelled", entry_.job().id());
    }
    CO_TRY_ASSIGN(rpc::Channel* const target, get_target());
    *request.mutable_source() = make_source(context_, copy_, SnapshotId{pin->id()});
    const uint64_t sent_bytes = local_.sent_bytes;
    const auto reply = co_await target->call_until_admitted<pb::StageMove>(request, deadline);
    if (reply || local_.sent_bytes != sent_bytes) reply_time_ = Clock::now();
    CO_TRY(reply);
    target_store_id_ = reply->store_id();
    // The target may not have heard of it yet.
    if (context_.peers.is_retired(target_store_id_)) {
      co_return make_error(ErrorCode::kOffline, "the target's store {:016x} is retired",
                           target_store_id_);
    }
    sent_snapshot_ = SnapshotId{pin->id()};
    if (!base_ || base_->id() < pin->id()) base_ = std::move(pin);
    co_return {};
  }

  Task<Result<>> hand_off() {
    CO_TRY_ASSIGN(const rpc::Channel* const target, get_target());
    CO_TRY_ASSIGN(const ScopedClaim claim,
                  co_await context_.claims.acquire_scoped_claim(make_job_claim(entry_, "move")));
    CO_TRY(check_movable(copy_.get_facts()));
    ++handoff_attempt_count_;
    const ScopeGuard write_block = context_.volumes.block_writes(local_);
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
  uint64_t target_store_id_ = 0;
  TimePoint reply_time_ = Clock::now();
  int handoff_attempt_count_ = 0;
};

}  // namespace

Task<StepResult> copy_to_target(Context& context, LocalVolume& local,
                                const pb::VolumeEntry& entry) {
  ScopeGuard permit = co_await context.move_permits.acquire_permit(context.loop);
  MoveSender sender(context, local, entry);
  while (true) {
    const Result<> moved = co_await sender.attempt_move();
    // A failed sync may have stored the handoff, so only the plan can tell what follows.
    if (moved || !local.read_write || !check_movable(local.read_write.get_facts()))
      co_return std::nullopt;
    log_warning("cannot move volume {}: {}", entry.name(), moved.error().message);
    const bool can_succeed = is_transient(moved.error()) || moved.error().code == ErrorCode::kStale;
    if (!can_succeed || !sender.should_retry()) co_return make_completion(entry, moved);
    permit.reset();
    co_await context.loop.sleep_for(kRetryInterval);
    permit = co_await context.move_permits.acquire_permit(context.loop);
  }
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
  const pb::DecideMove::Request decision = make_decision(entry, state);
  if (decision.fencing_number() != 0 && context.peers.is_retired(state.target_store_id())) {
    co_return make_completion(
        entry, make_error(ErrorCode::kOffline, "the store that volume {} moved to was retired",
                          entry.name()));
  }
  CO_TRY_ASSIGN(rpc::Channel* const target, context.peers.get_channel(entry.job().target_server()));
  CO_TRY_ASSIGN(const auto reply, co_await target->call_until_admitted<pb::DecideMove>(
                                      decision, Clock::now() + kUnreachableTimeout));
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
