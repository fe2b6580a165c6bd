#include "supervisor/restart_policy.h"

#include <algorithm>
#include <utility>

namespace cellfs::supervisor {
namespace {

constexpr Duration kFrozenThreshold = 2s;  // The control channel's promised limit.
constexpr Duration kMinBackoff = 100ms;
constexpr Duration kMaxBackoff = 30s;
constexpr Duration kStableRunTime = 10s;
// Salvaging a damaged store at start-up takes far longer than any stall.
constexpr int kStartupTimeoutFactor = 30;

}  // namespace

void RestartPolicy::request_action(pb::ServerAction action, bool is_forced, TimePoint now) {
  is_marked_down_ = action == pb::SERVER_ACTION_STOP;
  backoff_ = {};
  next_start_time_ = now;
  if (run_ && action != pb::SERVER_ACTION_START) {
    run_->kill_time = is_forced ? now : run_->kill_time.value_or(now + limits_.stop_timeout);
  }
}

void RestartPolicy::record_answer(Duration stall, TimePoint now) {
  if (!run_) return;
  run_->has_answered = true;
  run_->last_progress_time = std::max(run_->last_progress_time, now - stall);
}

bool RestartPolicy::record_exit(TimePoint now) {
  const Run run = *std::exchange(run_, std::nullopt);
  if (run.kill_time) return true;
  if (now - run.start_time >= kStableRunTime) backoff_ = {};
  next_start_time_ = now + backoff_;
  backoff_ = std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
  return false;
}

RestartPolicy::Action RestartPolicy::take_action(TimePoint now) {
  if (!run_) {
    if (is_marked_down_ || now < next_start_time_) return Action::kNone;
    run_ = Run{.start_time = now, .last_progress_time = now};
    return Action::kStart;
  }
  // Multiplying a long frozen_timeout instead would overflow.
  const bool is_frozen =
      (now - run_->last_progress_time) / (run_->has_answered ? 1 : kStartupTimeoutFactor) >=
      limits_.frozen_timeout;
  Action signal = run_->kill_time ? Action::kTerminate : Action::kNone;
  if (run_->kill_time ? now >= *run_->kill_time : is_frozen) signal = Action::kKill;
  return std::exchange(run_->last_signal, signal) == signal ? Action::kNone : signal;
}

pb::ProcessState RestartPolicy::get_state(TimePoint now) const {
  if (!run_) return is_marked_down_ ? pb::PROCESS_STATE_DOWN : pb::PROCESS_STATE_BACKOFF;
  if (run_->kill_time) return pb::PROCESS_STATE_STOPPING;
  if (!run_->has_answered) return pb::PROCESS_STATE_STARTING;
  return now - run_->last_progress_time > kFrozenThreshold ? pb::PROCESS_STATE_FROZEN
                                                           : pb::PROCESS_STATE_RUNNING;
}

}  // namespace cellfs::supervisor
