#include "client/replica_choice.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

namespace cellfs::client {
namespace {

constexpr uint32_t kSuspectLoad = 64;  // A suspect copy is preferred to one with a higher load.
constexpr Duration kReconnectStormDuration = 5s;
constexpr int kBulkHedgeFactor = 8;
constexpr Duration kMaxBulkHedgeDelay = 1s;
// Further attempts follow ever sooner, so that a read reaches the last of 29 copies within 10 s.
constexpr int kFullDelayAttemptCount = 4;
// A read joins the two shortest queues for credit, and another only if their servers are silent.
constexpr int kMaxCreditWaitCount = 2;
// A transfer goes on trial when it is this far behind the rate below.
constexpr Duration kTrialDelay = 4s;
constexpr double kTrialBytesPerSecond = 250e3;
constexpr int kMaxTrialCount = 2;  // Of one read. A third would end after the promised 10 s.
constexpr Duration kLostTrialInterval = 10min;

}  // namespace

void LinkLatency::record_read(uint64_t server_id, Duration latency) {
  const Duration limit = server_id == last_server_id_ ? latency_ : last_latency_;
  latency_ = std::min({latency, limit, kMaxLatency});
  last_server_id_ = server_id;
  last_latency_ = latency;
}

Duration ServerHealth::get_hedge_delay(TimePoint send_time) const {
  // TCP, TLS, the hello and the read take one round trip each.
  if (connect_time_ == TimePoint::max()) {
    const bool is_reconnect =
        reconnect_time_ != TimePoint{} && send_time < reconnect_time_ + kReconnectStormDuration;
    return (is_reconnect ? kReconnectHedgeDelay : kRerouteDelay) + 4 * link_latency_;
  }
  if (load.is_congested(send_time)) return kRerouteDelay + 2 * link_latency_;
  return std::clamp(4 * mean_latency_, kMinHedgeDelay, kMaxHedgeDelay) + 2 * link_latency_;
}

void ServerHealth::record_large_reply(TimePoint send_time, int64_t byte_count) {
  large_reply_bytes_ += byte_count;
  transfer_duration_ = progress_time_ - send_time;
  // A disk reorders reads slightly.
  overtaken_send_time_ = std::max(overtaken_send_time_, send_time - kRerouteDelay);
}

TimePoint ServerHealth::get_wait_start_time(TimePoint send_time, Duration max_gap) const {
  if (send_time < overtaken_send_time_) return send_time;
  // The slower the transfers, the longer the gaps. On a fast link, a hedge is thus not delayed.
  const Duration duration = std::max({transfer_duration_, progress_time_ - send_time, Duration{}});
  return std::max(send_time, progress_time_ + std::min(duration, max_gap));
}

void ServerHealth::record_attempt(TimePoint now, AttemptOutcome outcome, Duration latency) {
  if (now >= connect_time_) latency = std::min(latency, now - connect_time_);
  latency = std::max(latency - link_latency_, Duration{});
  is_unreachable_ = outcome == AttemptOutcome::kUnreachable;
  const bool is_refused = outcome == AttemptOutcome::kBusy || outcome == AttemptOutcome::kNoCredit;
  if (is_unreachable_ || is_refused || (latency >= kSuspectDelay && !load.is_congested(now))) {
    if (!std::exchange(is_suspect_, true)) next_probe_time_ = now + probe_interval_;
  } else if (outcome == AttemptOutcome::kServed) {
    mean_latency_ += (latency - mean_latency_) / 8;
  }
}

void ServerHealth::record_disconnect(TimePoint reconnect_time) {
  connect_time_ = TimePoint::max();
  reconnect_time_ = reconnect_time;
  bypass_count_ = 0;
  is_connecting_ = false;
}

ConnectionCost ServerHealth::get_connection_cost(TimePoint now) const {
  if (connect_time_ != TimePoint::max()) return ConnectionCost::kNone;
  if (now < reconnect_time_)
    return is_connecting_ ? ConnectionCost::kSharedHandshake : ConnectionCost::kEarlyReconnect;
  if (bypass_count_ == kReadsPerHandshake) return ConnectionCost::kNone;
  return is_connecting_ ? ConnectionCost::kSharedHandshake : ConnectionCost::kHandshake;
}

void ServerHealth::record_connect(TimePoint now) {
  connect_time_ = now;
  reconnect_time_ = {};
}

bool ServerHealth::try_start_probe(TimePoint now) {
  if (!is_suspect_ || now < std::max(next_probe_time_, reconnect_time_)) return false;
  next_probe_time_ = TimePoint::max();
  return true;
}

void ServerHealth::finish_probe(TimePoint now, AttemptOutcome outcome, Duration latency) {
  is_suspect_ = false;
  probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
  record_attempt(now, outcome, latency);
  if (!is_suspect_) probe_interval_ = kProbeInterval;
}

void HedgedRead::Copy::record_send(TimePoint now) {
  send_time = now;
  initial_reply_bytes = health->get_large_reply_bytes();
}

void HedgedRead::add_copy(ServerHealth& health, bool is_last_resort) {
  copies_.push_back({.health = &health, .is_last_resort = is_last_resort});
}

TimePoint HedgedRead::get_overdue_time(const Copy& copy) const {
  Duration delay = copy.health->get_hedge_delay(*copy.send_time);
  if (is_bulk_) delay = std::max(delay, std::min(kBulkHedgeFactor * delay, kMaxBulkHedgeDelay));
  const auto pending_count =
      std::ranges::count_if(copies_, [](const Copy& other) { return other.send_time.has_value(); });
  if (pending_count > kFullDelayAttemptCount) delay /= pending_count - kFullDelayAttemptCount + 1;
  return copy.get_wait_start_time() + delay;
}

TimePoint HedgedRead::get_trial_time(const Copy& copy) const {
  if (!copy.send_time || copy.get_wait_start_time() == *copy.send_time ||
      trial_count_ == kMaxTrialCount)
    return TimePoint::max();
  const int64_t byte_count = copy.health->get_large_reply_bytes() - copy.initial_reply_bytes;
  const TimePoint time = *copy.send_time + kTrialDelay +
                         std::chrono::ceil<Duration>(1s * (byte_count / kTrialBytesPerSecond));
  return trial_count_ > 0 ? time : std::max(time, hedge_budget_.next_trial_time);
}

void HedgedRead::mark_overdue_attempts(TimePoint now) {
  for (Copy& copy : copies_) {
    if (now >= get_trial_time(copy)) {
      copy.is_on_trial = true;
      ++trial_count_;
      hedge_budget_.next_trial_time = now + kLostTrialInterval;
    }
    const bool is_overdue = copy.send_time && now >= get_overdue_time(copy);
    if (std::exchange(copy.is_overdue, is_overdue) == is_overdue) continue;
    is_overdue ? copy.health->add_overdue_read() : copy.health->remove_overdue_read();
  }
}

TimePoint HedgedRead::get_start_time(const Copy& target, bool uses_budget) const {
  if (target.send_time || target.awaits_credit) return TimePoint::max();
  const bool is_healthy = target.health->is_healthy();
  TimePoint time = target.retry_time;
  if (!uses_budget && !is_healthy) time = std::max(time, latest_retry_time_);
  const bool is_further_queue =
      credit_wait_count_ >= kMaxCreditWaitCount && target.health->get_credit_wait_count() > 0;
  for (const Copy& copy : copies_) {
    if (is_further_queue && copy.awaits_credit)
      time = std::max(time, copy.health->get_activity_time() + kUnhealthyRerouteDelay);
    if (!copy.send_time) continue;
    time = std::max(time, get_overdue_time(copy));
    time = std::max(time, std::min(target.health->get_reconnect_time(),
                                   copy.get_wait_start_time() + kReconnectHedgeDelay));
    const bool is_congested = target.health->load.is_congested(*copy.send_time);
    if (is_congested && copy.health->load.is_congested(*copy.send_time)) {
      const TimePoint activity_time = std::clamp(copy.health->get_activity_time(), *copy.send_time,
                                                 *copy.send_time + kMaxCongestedWait);
      time = std::max(time, activity_time + kUnhealthyRerouteDelay);
    }
    if (uses_budget && !is_congested) continue;
    const TimePoint progress_time = copy.get_wait_start_time(0s);
    time = std::max(time, is_healthy ? *reroute_time_ : progress_time + kUnhealthyRerouteDelay);
  }
  return time;
}

std::optional<size_t> HedgedRead::start_attempt(TimePoint now) {
  if (!reroute_time_) reroute_time_ = now + kRerouteDelay;
  mark_overdue_attempts(now);

  // A copy that has failed this read comes last, so that it cannot starve the untried ones.
  const auto get_rank = [now](const Copy& copy) {
    return std::tuple(
        copy.retry_time, !copy.health->is_responsive(), copy.health->get_credit_wait_count(),
        copy.is_last_resort,
        copy.health->load.get_sampled_load(now) + (copy.health->is_healthy() ? 0 : kSuspectLoad),
        copy.health->get_connection_cost(now), !copy.health->is_healthy());
  };
  Copy* best = nullptr;
  for (Copy& copy : copies_) {
    if (now < get_start_time(copy, hedge_budget_.can_spend())) continue;
    if (best == nullptr || get_rank(copy) < get_rank(*best)) best = &copy;
  }
  if (best == nullptr) return std::nullopt;
  if (now < get_start_time(*best, /*uses_budget=*/false)) hedge_budget_.try_spend();
  for (const Copy& copy : std::span(copies_.data(), best)) copy.health->record_bypass();
  best->health->record_send();
  best->record_send(now);
  return best - copies_.data();
}

TimePoint HedgedRead::get_next_attempt_time() const {
  TimePoint time = TimePoint::max();
  for (const Copy& copy : copies_) {
    time = std::min(time, get_trial_time(copy));
    const bool can_become_overdue = copy.send_time && !copy.is_overdue;
    time = std::min(time, can_become_overdue ? get_overdue_time(copy)
                                             : get_start_time(copy, hedge_budget_.can_spend()));
  }
  return time;
}

void HedgedRead::delay_copy(size_t index, TimePoint retry_time) {
  copies_[index].retry_time = retry_time;
  if (retry_time != TimePoint::max()) latest_retry_time_ = retry_time;
}

void HedgedRead::finish_attempt(size_t index, AttemptOutcome outcome, TimePoint now) {
  Copy& copy = copies_[index];
  if (std::exchange(copy.is_overdue, false)) copy.health->remove_overdue_read();
  copy.awaits_credit = outcome == AttemptOutcome::kNoCredit;
  if (copy.awaits_credit) ++credit_wait_count_;
  if (!copy.awaits_credit)
    copy.health->record_attempt(now, outcome, now - copy.get_wait_start_time());
  if (outcome == AttemptOutcome::kServed) {
    for (Copy& other : copies_) {
      if (!other.is_on_trial || *other.send_time >= *copy.send_time) continue;
      other.health->record_slow_link(now);
      hedge_budget_.next_trial_time = now;
    }
  }
  copy.is_on_trial = false;
  copy.send_time.reset();
}

bool HedgedRead::finish_credit_wait(size_t index, bool has_credit, TimePoint now) {
  copies_[index].awaits_credit = false;
  --credit_wait_count_;
  if (!has_credit ||
      std::ranges::any_of(copies_, [](const Copy& copy) { return copy.send_time.has_value(); }))
    return false;
  copies_[index].record_send(now);
  reroute_time_ = now + kRerouteDelay;
  return true;
}

bool HedgedRead::has_responsive_copy() const {
  return std::ranges::any_of(copies_, [](const Copy& copy) {
    return copy.retry_time == TimePoint{} && copy.health->is_responsive();
  });
}

bool HedgedRead::has_retryable_copy() const {
  return std::ranges::any_of(copies_,
                             [](const Copy& copy) { return copy.retry_time != TimePoint::max(); });
}

bool HedgedRead::has_remaining_copy() const {
  return std::ranges::any_of(copies_, [](const Copy& copy) {
    return copy.retry_time == TimePoint{} && (copy.send_time || copy.health->is_responsive());
  });
}

}  // namespace cellfs::client
