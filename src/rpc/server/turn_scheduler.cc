#include "rpc/server/turn_scheduler.h"

#include "base/cpu_affinity.h"
#include "base/cpu_time.h"
#include "base/saturation.h"

namespace cellfs::rpc {

void TurnScheduler::schedule(Flow& flow, Client& client, TimePoint expiry_time) {
  queue_.push(flow, client, expiry_time);
  schedule_slice();
}

void TurnScheduler::schedule_flush(Client& client) {
  if (!client.is_flush_scheduled()) flushes_.push_back(client);
  schedule_slice();
}

void TurnScheduler::flush_clients() {
  FlushList clients(std::move(flushes_));  // A flush can schedule others.
  while (!clients.empty()) {
    Client& client = clients.front();
    clients.pop_front();
    client.flush_output();
  }
}

void TurnScheduler::schedule_slice() {
  if (!std::exchange(is_slice_scheduled_, true)) loop_.defer([this] { run_slice(); });
}

void TurnScheduler::run_slice() {
  slice_start_cpu_time_ = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  const TimePoint start_time = Clock::now();
  TimePoint now = start_time;
  if (idle_start_time_) report_busy_period(now);
  queue_.record_idle_capacity((now - std::exchange(idle_start_time_, {}).value_or(now)).count());
  while (queue_.has_next() && queue_.is_next_light() && now - start_time < sched::kSliceDuration)
    now = run_turn(now);
  flush_clients();
  now = Clock::now();
  while (queue_.has_next() && now - start_time < sched::kTurnDuration) now = run_turn(now);
  flush_clients();
  is_slice_scheduled_ = false;
  if (!flushes_.empty()) schedule_slice();
  if (!queue_.has_next()) {
    idle_start_time_ = Clock::now();
    report_busy_period(TimePoint::max());
    return;
  }
  // A heavy user fills whatever time is saved, so only the wait of light ones counts.
  if (queue_.is_next_light() &&
      queue_.peek_next().get_expiry_time() < now + sched::kQueueTimeout - sched::kLoopBurst)
    report_saturation(now);
  schedule_slice();
}

TimePoint TurnScheduler::run_turn(TimePoint now) {
  // Shedding gets half of the time, not of the turns: a handshake takes as long as 20 refusals.
  sched::FairQueue::Entry* expired = shedding_budget_ > 0s ? queue_.pop_expired(now) : nullptr;
  const Turn turn{.start_time = now, .is_shedding = expired != nullptr};
  static_cast<Client&>(turn.is_shedding ? *expired : queue_.pop_next()).run_turn(turn);
  const TimePoint end_time = Clock::now();
  shedding_budget_ = turn.is_shedding ? shedding_budget_ - (end_time - now) : end_time - now;
  return end_time;
}

Duration TurnScheduler::measure_turn(const Turn& turn) const {
  const Duration elapsed = Clock::now() - turn.start_time;
  // The CPU clock costs a system call, so it is read only if the thread may have been preempted.
  if (elapsed < 2 * sched::kTurnDuration) return elapsed;
  return std::min(elapsed, read_cpu_time(CLOCK_THREAD_CPUTIME_ID) - slice_start_cpu_time_);
}

}  // namespace cellfs::rpc
