#include "client/replica_choice.h"

#include <algorithm>
#include <tuple>

namespace cellfs::client {

HealthLevel ServerHealth::get_level(TimePoint now) const {
  if (is_suspect_) return HealthLevel::kSuspect;
  return overdue_count_ > 0 || now < busy_until_ ? HealthLevel::kSlow : HealthLevel::kHealthy;
}

Duration ServerHealth::get_hedge_delay() const {
  return std::clamp(4 * mean_latency_, kMinHedgeDelay, kMaxHedgeDelay);
}

void ServerHealth::record_service(Duration latency) {
  if (latency >= kSuspectDelay) return record_failure();
  mean_latency_ += (latency - mean_latency_) / 8;
  first_refusal_time_.reset();
}

void ServerHealth::record_refusal(TimePoint now, Duration retry_delay) {
  busy_until_ = std::max(busy_until_, now + retry_delay);
  if (!first_refusal_time_) first_refusal_time_ = now;
  if (now - *first_refusal_time_ >= kSuspectDelay) record_failure();
}

bool ServerHealth::try_start_probe(TimePoint now) {
  if (!is_suspect_ || now < next_probe_time_) return false;
  next_probe_time_ = TimePoint::max();
  return true;
}

void ServerHealth::finish_probe(TimePoint now, bool is_served) {
  next_probe_time_ = now + kProbeInterval;
  if (!is_served) return;
  is_suspect_ = false;
  first_refusal_time_.reset();
}

void HedgedRead::add_copy(const ServerHealth& health, bool is_last_resort) {
  copies_.push_back({.health = &health, .is_last_resort = is_last_resort});
}

TimePoint HedgedRead::get_hedge_time(bool uses_budget) const {
  TimePoint time;
  for (const Copy& copy : copies_) {
    if (!copy.send_time) continue;
    const Duration delay = uses_budget ? copy.health->get_hedge_delay() : kRerouteDelay;
    time = std::max(time, *copy.send_time + delay);
  }
  return time;
}

std::optional<size_t> HedgedRead::start_attempt(TimePoint now) {
  if (now < get_hedge_time(hedge_budget_.can_spend())) return std::nullopt;
  // A copy that has failed this read comes last, so that it cannot starve the untried ones.
  const auto get_rank = [now](const Copy& copy) {
    const HealthLevel level = copy.health->get_level(now);
    return std::tuple(copy.retry_time, level == HealthLevel::kSuspect, copy.is_last_resort, level);
  };
  Copy* best = nullptr;
  for (Copy& copy : copies_) {
    if (copy.send_time || now < copy.retry_time) continue;
    if (best == nullptr || get_rank(copy) < get_rank(*best)) best = &copy;
  }
  if (best == nullptr) return std::nullopt;
  if (now < get_hedge_time(false)) hedge_budget_.try_spend();
  best->send_time = now;
  return best - copies_.data();
}

TimePoint HedgedRead::get_next_attempt_time() const {
  TimePoint retry_time = TimePoint::max();
  for (const Copy& copy : copies_) {
    if (!copy.send_time) retry_time = std::min(retry_time, copy.retry_time);
  }
  return std::max(retry_time, get_hedge_time(hedge_budget_.can_spend()));
}

void HedgedRead::fail_attempt(size_t index, TimePoint retry_time) {
  copies_[index].send_time.reset();
  copies_[index].retry_time = retry_time;
}

bool HedgedRead::has_remaining_copy(TimePoint now) const {
  return std::ranges::any_of(copies_, [now](const Copy& copy) {
    return copy.retry_time == TimePoint{} && copy.health->get_level(now) != HealthLevel::kSuspect;
  });
}

}  // namespace cellfs::client
