#include "rpc/link_control.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <ranges>
#include <set>
#include <utility>

#include "base/limits.h"

namespace cellfs::rpc {
namespace {

using enum DelaySample::Source;

constexpr Duration kMinInterval = 20ms;
// The server's link delays all users, so a low quantile ignores clients' own networks.
constexpr double kProbeQuantile = 0.25;
// The delay of fewer users counts only as far as the TCP samples confirm it.
constexpr size_t kMinUnconfirmedUserCount = 3;

// Time constants of the moving averages, in intervals.
constexpr int kRateIntervalCount = 4;
constexpr int kDelayIntervalCount = 25;
constexpr int kBaselineIntervalCount = 100;

constexpr Duration kMinOnsetDelay = 3ms;  // No limit begins at a shorter one.
// The controller aims to remove the delay beyond its target in this time.
constexpr Duration kDrainDuration = 100ms;
// A change shows only in later intervals, so each one makes this part of the correction.
constexpr double kGain = 0.5;
// Without a queue the spare capacity is unknown, so the limit's growth accelerates.
constexpr double kGrowthPerIdleInterval = 0.002;
constexpr int kMaxIdleIntervalCount = 75;

// Less traffic cannot fill even 100 Mbit/s, so any delay has another cause.
constexpr double kMinTotalRate = 8 * kMiB;
constexpr double kMinUserRateLimit = 512 * kKiB;
// Users with less than kMinTotalRate each are not limited for a delay this short.
constexpr Duration kMaxUnverifiedBaselineDelay = 1500us;
constexpr double kNegligibleRate = 16 * kKiB;
// A limit ends when it reaches this multiple of all traffic.
constexpr double kMaxLimitRatio = 4;

// What a user who has been under the limit may transfer without a pause, and the largest grant.
constexpr size_t kBurstBytes = 256 * kKiB;
constexpr size_t kMinGrantBytes = 2 * kKiB;
constexpr Duration kMaxGrantDuration = 1ms;
constexpr Duration kTargetPause = 35ms;

bool is_probe(const DelaySample& sample) { return sample.source == kProbe; }

size_t count_users(std::ranges::range auto&& samples) {
  std::set<PrincipalId> users;
  for (const DelaySample& sample : samples) users.insert(sample.user);
  return users.size();
}

std::optional<Duration> find_quantile(const std::vector<DelaySample>& samples,
                                      DelaySample::Source source, double fraction) {
  std::vector<Duration> delays;
  for (const DelaySample& sample : samples) {
    if (sample.source == source) delays.push_back(sample.delay);
  }
  if (delays.empty()) return std::nullopt;
  const auto quantile = delays.begin() + static_cast<int>(fraction * (delays.size() - 1));
  std::ranges::nth_element(delays, quantile);
  return *quantile;
}

}  // namespace

void LinkController::update_limit(TimePoint now) {
  const Duration interval = now - start_time_;
  if (interval < kMinInterval) return;
  const bool has_timed_out = interval >= kSampleTimeout;
  if (!has_timed_out && (count_users(samples_) < 2 || std::ranges::none_of(samples_, is_probe))) {
    return;
  }
  update_rates(interval);
  if (has_timed_out) {
    delay_ = 0s;
    user_rate_limit_ = kUnlimitedRate;
  } else {
    const Duration previous_delay = std::exchange(delay_, estimate_delay());
    update_baseline_delay();
    adjust_limit(previous_delay, interval);
  }
  samples_.clear();
  start_time_ = now;
}

void LinkController::update_rates(Duration interval) {
  total_rate_ = max_user_rate_ = 0;
  for (auto& [user, traffic] : traffic_by_user_) {
    const double rate = std::exchange(traffic.byte_count, 0) / to_seconds(interval);
    traffic.mean_rate += (rate - traffic.mean_rate) / kRateIntervalCount;
    total_rate_ += traffic.mean_rate;
    max_user_rate_ = std::max(max_user_rate_, traffic.mean_rate);
  }
  std::erase_if(traffic_by_user_,
                [](const auto& entry) { return entry.second.mean_rate < kNegligibleRate; });
}

Duration LinkController::estimate_delay() const {
  const Duration delay = find_quantile(samples_, kProbe, kProbeQuantile).value_or(0s);
  if (count_users(samples_ | std::views::filter(is_probe)) >= kMinUnconfirmedUserCount)
    return delay;
  return std::min(find_quantile(samples_, kProbe, 0).value_or(0s),
                  find_quantile(samples_, kTcp, 0).value_or(delay));
}

// Whether the traffic may be the cause of the delay, so that a lower limit could shorten it.
bool LinkController::may_cause_delay() const {
  if (total_rate_ < kMinTotalRate || user_rate_limit_ < 2 * kMinUserRateLimit) return false;
  return max_user_rate_ > kMinTotalRate ||
         (2 * max_user_rate_ > user_rate_limit_ && baseline_delay_ > kMaxUnverifiedBaselineDelay);
}

// Wireless clients, for example, always show some delay. It is not the link's if the traffic cannot
// cause it, or if the heaviest connections do not have it.
void LinkController::update_baseline_delay() {
  const Duration link_delay =
      may_cause_delay() ? find_quantile(samples_, kTcp, 0.5).value_or(delay_) : 0s;
  // The TCP samples lag behind a growing queue, so only a large difference counts.
  if (!may_cause_delay() || 4 * link_delay < std::min(delay_, mean_delay_)) {
    const Duration error = delay_ - link_delay - baseline_delay_;
    baseline_delay_ += std::min(error, 2 * get_target_delay()) / kBaselineIntervalCount;
  }
  mean_delay_ += (delay_ - mean_delay_) / kDelayIntervalCount;
  baseline_delay_ = std::min(baseline_delay_, mean_delay_);
}

void LinkController::adjust_limit(Duration previous_delay, Duration interval) {
  const Duration target_delay = get_target_delay();
  const bool is_idle = 2 * delay_ < baseline_delay_ + target_delay || total_rate_ < kMinTotalRate;
  const bool is_congested = !is_idle && delay_ > std::max(kMinOnsetDelay, 5 * baseline_delay_);
  idle_interval_count_ =
      std::clamp(idle_interval_count_ + (is_idle ? 1 : -1), 0, kMaxIdleIntervalCount);
  if (is_congested) idle_interval_count_ = 0;

  // The queue grows by the fraction by which the traffic exceeds the link's capacity.
  const double growth = to_seconds(delay_ - previous_delay) / to_seconds(interval);
  const double excess =
      to_seconds(delay_ - target_delay) / to_seconds(std::max(kDrainDuration, 2 * interval));
  // A sample is as old as its delay, so a long queue spreads a correction over more intervals.
  const double gain = kGain * to_seconds(interval) / to_seconds(interval + delay_);
  const double factor = 1 - gain * std::clamp(growth + excess, -1.0, 1.0);

  if (is_idle) {
    user_rate_limit_ *= std::max(factor, 1.0) + kGrowthPerIdleInterval * idle_interval_count_;
    if (user_rate_limit_ > kMaxLimitRatio * total_rate_) user_rate_limit_ = kUnlimitedRate;
    return;
  }
  // A limit above every user's rate has no effect, so a clear queue skips that range.
  if (std::min(delay_, previous_delay) > 3 * target_delay) {
    user_rate_limit_ = std::min(user_rate_limit_, 1.25 * max_user_rate_);
  }
  // A stall of a machine can look like a queue, but only for one interval.
  if (is_congested && previous_delay > kMinOnsetDelay / 2) {
    user_rate_limit_ = std::min(user_rate_limit_, total_rate_);
  }
  user_rate_limit_ = std::max(factor * user_rate_limit_, kMinUserRateLimit);
}

bool LinkShare::try_start_probe(TimePoint now) {
  if (now < next_probe_time_.load() || paused_count_ > 0) return false;
  next_probe_time_ = now + kMinInterval / 2;
  return true;
}

TimePoint LinkShare::charge_cost(int64_t cost_bytes, double rate_limit, TimePoint now) {
  const auto get_duration = [&](double byte_count) {
    return std::chrono::duration_cast<Duration>(1s * (byte_count / rate_limit));
  };
  const TimePoint earliest_time = now - kMaxGrantDuration - get_duration(kBurstBytes);
  TimePoint time = paid_time_;
  while (!paid_time_.compare_exchange_weak(
      time, std::min(std::max(time, earliest_time) + get_duration(cost_bytes), now + kMaxPause))) {
  }
  return time;
}

size_t LinkShare::get_grant_size(double rate_limit) const {
  const double size = std::min(rate_limit * to_seconds(kMaxGrantDuration),
                               get_connection_rate(rate_limit) * to_seconds(kTargetPause));
  return static_cast<size_t>(std::clamp<double>(size, kMinGrantBytes, kBurstBytes));
}

}  // namespace cellfs::rpc
