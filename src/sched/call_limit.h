#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "sched/parameters.h"

namespace cellfs::sched {

// Limits the unanswered calls of one user on one loop. More than a slow disk or standby serves
// within kQueueTimeout would only be refused or late. Each such call lowers the limit, and time
// raises it. A call counts for one or two kCallCountingInterval, so those that are stuck on one
// disk do not block the user's other calls. Not thread-safe.
class CallLimit {
 public:
  int get_max_call_count(TimePoint now) const { return static_cast<int>(compute_limit(now)); }
  // Negative if the user is over the limit.
  int count_free_calls(TimePoint now) const {
    return get_max_call_count(now) - count_active_calls(now);
  }

  // Adds or removes calls that have begun at `start_time`.
  void add_active_calls(int change, TimePoint start_time) {
    const int64_t number = get_interval_number(start_time);
    Interval& interval = intervals_[number % 2];
    if (number > interval.number) interval = {.number = number};
    if (number != interval.number) return;
    interval.call_count += change;
    interval.started_count += std::max(change, 0);
  }

  void record_timeout(TimePoint now) { reduce_limit(compute_limit(now), now); }
  // For a heavy user's timed-out call that was refused, and is no longer active. If the user starts
  // few calls, a high limit regrows faster than their refusals lower it, and so never applies.
  void record_heavy_refusal(TimePoint now) {
    if (intervals_[0].started_count + intervals_[1].started_count >= kMaxUserCallCount)
      return record_timeout(now);
    reduce_limit(std::min(compute_limit(now), 2.0 * (count_active_calls(now) + 1)), now);
  }

 private:
  struct Interval {
    int64_t number = 0;
    int call_count = 0;  // Of those that have started in it and are active.
    int started_count = 0;
  };

  static int64_t get_interval_number(TimePoint time) {
    return time.time_since_epoch() / kCallCountingInterval;
  }

  int count_active_calls(TimePoint now) const {
    int count = 0;
    for (const Interval& interval : intervals_)
      count += interval.number >= get_interval_number(now) - 1 ? interval.call_count : 0;
    return count;
  }

  void reduce_limit(double limit, TimePoint now) {
    limit_ = std::max(limit - 1, 1.0);
    reduction_time_ = now;
  }

  double compute_limit(TimePoint now) const {
    const double exponent = to_seconds(std::max(now, reduction_time_) - reduction_time_) /
                            to_seconds(kCallLimitDoublingTime);
    if (exponent >= std::log2(kMaxUserCallCount)) return kMaxUserCallCount;
    return std::min<double>(limit_ * std::exp2(exponent), kMaxUserCallCount);
  }

  double limit_ = kMaxUserCallCount;  // At reduction_time_.
  TimePoint reduction_time_;
  std::array<Interval, 2> intervals_;
};

}  // namespace cellfs::sched
