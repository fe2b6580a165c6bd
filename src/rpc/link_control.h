// The rules by which a server shares its network link among users. State machines without I/O or a
// clock. journal/link-congestion.md compares them with the alternatives.
#pragma once

#include <algorithm>
#include <atomic>
#include <limits>
#include <unordered_map>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace cellfs::rpc {

// Rates are in bytes per second, summed over both directions.
inline constexpr double kUnlimitedRate = std::numeric_limits<double>::infinity();

struct DelaySample {
  enum class Source : uint8_t {
    kProbe,  // On an otherwise idle connection. Exact and current.
    kTcp,    // The kernel's moving average on a connection that sends much. It lags.
  };

  PrincipalId user;
  Source source;
  Duration delay;  // A round-trip time less the minimum of its connection.
};

// Finds the highest rate limit, equal for all users, at which the link's queue stays short.
// Not thread-safe.
class LinkController {
 public:
  static constexpr Duration kMinTargetDelay = 1ms;
  // The limit ends when fewer than two users have supplied samples for this long.
  static constexpr Duration kSampleTimeout = 1s;

  void record_sample(const DelaySample& sample) { samples_.push_back(sample); }
  void record_traffic(PrincipalId user, size_t byte_count) {
    traffic_by_user_[user].byte_count += byte_count;
  }
  // Ends the current interval, if it is long enough and has enough samples.
  void update_limit(TimePoint now);

  double get_user_rate_limit() const { return user_rate_limit_; }
  Duration get_delay() const { return delay_; }

 private:
  struct UserTraffic {
    size_t byte_count = 0;  // In the current interval.
    double mean_rate = 0;
  };

  void update_rates(Duration interval);
  Duration estimate_delay() const;
  bool may_cause_delay() const;
  void update_baseline_delay();
  Duration get_target_delay() const { return std::max(kMinTargetDelay, 3 * baseline_delay_ / 2); }
  void adjust_limit(Duration previous_delay, Duration interval);

  TimePoint start_time_;  // Of the current interval.
  std::vector<DelaySample> samples_;
  std::unordered_map<PrincipalId, UserTraffic> traffic_by_user_;

  double total_rate_ = 0;
  double max_user_rate_ = 0;
  Duration delay_{0};
  Duration mean_delay_{0};
  Duration baseline_delay_{0};   // The part of mean_delay_ that no limit would remove.
  int idle_interval_count_ = 0;  // Since the last congested one, less those with a queue.
  double user_rate_limit_ = kUnlimitedRate;
};

// One user's use of the link under a rate limit. Thread-safe.
class LinkShare {
 public:
  // Leaves time for a busy reply within the promised 200 ms.
  static constexpr Duration kMaxPause = 50ms;

  // False if the user has had a probe recently, or has paused connections.
  bool try_start_probe(TimePoint now);

  // Returns the time at which `rate_limit` covers the earlier costs. A negative cost is a refund.
  TimePoint charge_cost(int64_t cost_bytes, double rate_limit, TimePoint now);
  bool is_over_limit(TimePoint now) const { return paid_time_.load() > now; }

  void add_paused_connections(int32_t change) { paused_count_ += change; }
  double get_connection_rate(double rate_limit) const { return rate_limit / (paused_count_ + 1); }
  // The bytes that a connection may transfer at once, so that each paused one soon has its turn.
  size_t get_grant_size(double rate_limit) const;

 private:
  std::atomic<TimePoint> paid_time_{};  // When the rate limit will have covered all costs.
  std::atomic<int32_t> paused_count_ = 0;
  std::atomic<TimePoint> next_probe_time_{};
};

}  // namespace cellfs::rpc
