#include "client/replica_choice.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace cellfs::client {

Duration ServerHealth::get_hedge_delay() const {
  if (connect_time_ == TimePoint::max()) return kRerouteDelay;
  return std::clamp(4 * mean_latency_, kMinHedgeDelay, kMaxHedgeDelay);
}

void ServerHealth::record_attempt(TimePoint now, AttemptOutcome outcome, Duration latency) {
  if (now >= connect_time_) latency = std::min(latency, now - connect_time_);
  is_unreachable_ = outcome == AttemptOutcome::kUnreachable;
  if (is_unreachable_ || outcome == AttemptOutcome::kBusy || latency >= kSuspectDelay) {
    if (!std::exchange(is_suspect_, true)) next_probe_time_ = now + kProbeInterval;
  } else if (outcome == AttemptOutcome::kServed) {
    mean_latency_ += (latency - mean_latency_) / 8;
  }
}

void ServerHealth::record_disconnect(TimePoint reconnect_time) {
  connect_time_ = TimePoint::max();
  reconnect_time_ = reconnect_time;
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
  record_attempt(now, outcome, latency);
}

void HedgedRead::add_copy(ServerHealth& health, bool is_last_resort) {
  copies_.push_back({.health = &health, .is_last_resort = is_last_resort});
}

void HedgedRead::mark_overdue_attempts(TimePoint now) {
  for (Copy& copy : copies_) {
    if (copy.send_time && now >= *copy.send_time + copy.health->get_hedge_delay() &&
        !std::exchange(copy.is_overdue, true)) {
      copy.health->add_overdue_read();
    }
  }
}

TimePoint HedgedRead::get_start_time(const Copy& target, bool uses_budget) const {
  if (target.send_time) return TimePoint::max();
  const bool is_healthy = target.health->is_healthy();
  TimePoint time = target.retry_time;
  if (!uses_budget && !is_healthy) time = std::max(time, latest_retry_time_);
  for (const Copy& copy : copies_) {
    if (!copy.send_time) continue;
    time = std::max(time, *copy.send_time + copy.health->get_hedge_delay());
    time = std::max(time, std::min(target.health->get_reconnect_time(),
                                   *copy.send_time + kReconnectHedgeDelay));
    if (uses_budget) continue;
    time = std::max(time, is_healthy ? *reroute_time_ : *copy.send_time + kUnhealthyRerouteDelay);
  }
  return time;
}

std::optional<size_t> HedgedRead::start_attempt(TimePoint now) {
  if (!reroute_time_) reroute_time_ = now + kRerouteDelay;
  mark_overdue_attempts(now);

  // A copy that has failed this read comes last, so that it cannot starve the untried ones.
  const auto get_rank = [now](const Copy& copy) {
    return std::tuple(copy.retry_time, !copy.health->is_responsive(), copy.is_last_resort,
                      now < copy.health->get_reconnect_time(), !copy.health->is_healthy());
  };
  Copy* best = nullptr;
  for (Copy& copy : copies_) {
    if (now < get_start_time(copy, hedge_budget_.can_spend())) continue;
    if (best == nullptr || get_rank(copy) < get_rank(*best)) best = &copy;
  }
  if (best == nullptr) return std::nullopt;
  if (now < get_start_time(*best, /*uses_budget=*/false)) hedge_budget_.try_spend();
  best->send_time = now;
  return best - copies_.data();
}

TimePoint HedgedRead::get_next_attempt_time() const {
  TimePoint time = TimePoint::max();
  for (const Copy& copy : copies_) {
    const bool can_become_overdue = copy.send_time && !copy.is_overdue;
    time = std::min(time, can_become_overdue ? *copy.send_time + copy.health->get_hedge_delay()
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
  copy.health->record_attempt(now, outcome, now - *std::exchange(copy.send_time, std::nullopt));
}

bool HedgedRead::has_remaining_copy() const {
  return std::ranges::any_of(copies_, [](const Copy& copy) {
    return copy.retry_time == TimePoint{} && (copy.send_time || copy.health->is_responsive());
  });
}

}  // namespace cellfs::client
