#include "rpc/turn_scheduler.h"

#include "base/cpu_affinity.h"
#include "base/cpu_time.h"
#include "base/saturation.h"
#include "rpc/refusal.h"

namespace cellfs::rpc {
namespace {

// The loop polls for newly ready connections at least this often.
constexpr Duration kSliceDuration = 600us;
constexpr Duration kOverloadSliceDuration = 150us;
constexpr Duration kDominantSliceDuration = 60us;
constexpr Duration kSaturationWait = 2ms;
constexpr Duration kOverloadWait = 10ms;
constexpr Duration kMaxSheddingAllowance = 200us;
// A longer turn may include time for which the thread was preempted.
constexpr Duration kShortTurnDuration = 200us;
constexpr Duration kBurstCost = 2ms;
// How long refusals wait for the calls of users who are under their share.
constexpr Duration kMaxSheddingDelay = 25ms;
constexpr int kOtherTimePerHandshakeTime = 3;
constexpr Duration kMaxWaitBehindHandshakes = 25ms;
constexpr double kConsensusShare = 0.9;
constexpr double kClosingShare = 0.1;
constexpr double kDiscardShare = 0.07;

bool has_waited(TimePoint expiry_time, Duration wait, TimePoint now) {
  return expiry_time < now + kSocketQueueTimeout - wait;
}

}  // namespace

TurnScheduler::TurnScheduler(EventLoop& loop)
    : loop_(loop),
      consensus_flow_(kConsensusShare),
      maintenance_flow_(kMaintenanceShare),
      closing_flow_(kClosingShare),
      discard_flow_(kDiscardShare),
      queue_(kBurstCost) {}

void TurnScheduler::schedule(FairQueue::Flow& flow, Client& client, TimePoint expiry_time) {
  if (client.is_queued() && client.get_expiry_time() <= expiry_time) return;
  queue_.remove(client);
  queue_.push(flow, client, expiry_time);
  schedule_slice();
}

void TurnScheduler::set_suspended(FairQueue::Flow& flow, bool is_suspended) {
  queue_.set_suspended(flow, is_suspended);
  if (queue_.has_next()) schedule_slice();
}

void TurnScheduler::charge(FairQueue::Flow& flow, Duration cost) {
  queue_.charge(flow, cost);
  const Duration change = &flow == handshake_flow_ ? -kOtherTimePerHandshakeTime * cost : cost;
  handshake_allowance_ = std::clamp(handshake_allowance_ + change, -kBurstCost, kShortTurnDuration);
}

FairQueue::Entry& TurnScheduler::pop_fair_entry(TimePoint now) {
  if (handshake_flow_ != nullptr && handshake_allowance_ > 0s &&
      !has_waited(queue_.get_next_expiry_time(), kMaxWaitBehindHandshakes, now)) {
    if (FairQueue::Entry* handshake = queue_.pop_from_flow(*handshake_flow_)) return *handshake;
  }
  return queue_.pop_next();
}

// A dominant user fills whatever time is saved, so its backlog does not count.
bool TurnScheduler::is_saturated(TimePoint now) {
  return queue_.has_next() && !queue_.is_next_dominant() &&
         has_waited(queue_.peek_next().get_expiry_time(), kSaturationWait, now);
}

void TurnScheduler::schedule_slice() {
  if (!std::exchange(is_slice_scheduled_, true)) loop_.defer([this] { run_slice(); });
}

// 0 if no refusal is late, and 1 if the oldest is kMaxSheddingDelay late.
double TurnScheduler::get_shedding_urgency(TimePoint now) const {
  return to_seconds(now - std::min(queue_.get_next_expiry_time(), now)) /
         to_seconds(kMaxSheddingDelay);
}

bool TurnScheduler::may_shed(TimePoint now) const {
  if (!queue_.has_next()) return true;
  return shedding_allowance_ >= 0s && (get_shedding_urgency(now) >= 1 || !queue_.is_next_light());
}

// Shedding takes at most a third of the time while it is punctual, and more the later it is, but it
// never displaces all useful work.
void TurnScheduler::update_shedding_allowance(const Turn& turn, TimePoint now) {
  Duration change = now - turn.start_time;
  if (turn.is_shedding) change /= -2 - static_cast<int>(get_shedding_urgency(now));
  shedding_allowance_ =
      std::clamp(shedding_allowance_ + change, -kMaxSheddingAllowance, kMaxSheddingAllowance);
}

void TurnScheduler::run_slice() {
  slice_start_cpu_time_ = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  TimePoint now = Clock::now();
  queue_.record_idle_time(now - std::exchange(idle_start_time_, std::nullopt).value_or(now));
  const TimePoint start_time = now;
  const auto has_work = [&] { return queue_.has_next() || queue_.get_next_expiry_time() <= now; };
  while (has_work() && now - start_time < get_slice_duration(now)) {
    FairQueue::Entry* expired = may_shed(now) ? queue_.pop_expired(now) : nullptr;
    const Turn turn{.start_time = now, .is_shedding = expired != nullptr};
    static_cast<Client&>(turn.is_shedding ? *expired : pop_fair_entry(now)).run_turn(turn);
    now = Clock::now();
    update_shedding_allowance(turn, now);
  }
  is_slice_scheduled_ = false;
  report_backlog(queue_.get_entry_count());
  if (is_saturated(now)) report_saturation(now);
  if (has_work()) return schedule_slice();
  idle_start_time_ = now;
  if (queue_.get_next_expiry_time() < expiry_timer_.get_expiry_time()) {
    expiry_timer_.start_at(queue_.get_next_expiry_time(), [this] { schedule_slice(); });
  }
}

// A long slice saves CPU time, because it sends its replies together. Under overload that would
// only give heavy users more, while light users wait for each slice twice.
Duration TurnScheduler::get_slice_duration(TimePoint now) const {
  if (queue_.is_next_dominant()) return kDominantSliceDuration;
  const bool is_overloaded = has_waited(queue_.get_next_expiry_time(), kOverloadWait, now);
  return is_overloaded && !queue_.is_next_light() ? kOverloadSliceDuration : kSliceDuration;
}

Duration TurnScheduler::measure_turn(const Turn& turn) const {
  const Duration elapsed = Clock::now() - turn.start_time;
  // The CPU clock costs a system call, so it is read only if the thread may have been preempted.
  if (elapsed < kShortTurnDuration) return elapsed;
  return std::min(elapsed, read_cpu_time(CLOCK_THREAD_CPUTIME_ID) - slice_start_cpu_time_);
}

}  // namespace cellfs::rpc
