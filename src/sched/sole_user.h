#pragma once

#include <atomic>

#include "sched/parameters.h"

namespace cellfs::sched {

// Tells whether all recent calls have come from one user on one machine. Thread-safe: a race
// changes a time by at most kPrecision, or is corrected by the next call.
class SoleUserDetector {
 public:
  // `route` identifies the user and the machine.
  void record_activity(const void* route, TimePoint now) {
    // Every call comes here, so nearly all only read.
    if (now < shared_time_.load() + kPrecision) return;
    const TimePoint previous_time = activity_time_;
    if (route == route_ && now < previous_time + kPrecision) return;
    activity_time_ = now;
    if (route_.exchange(route) != route) shared_time_ = previous_time;
  }

  bool has_sole_user(TimePoint now) const { return now >= shared_time_.load() + kSoleUserDelay; }

 private:
  static constexpr Duration kPrecision = 100ms;

  std::atomic<const void*> route_ = nullptr;
  std::atomic<TimePoint> activity_time_ = TimePoint::min();
  std::atomic<TimePoint> shared_time_ = TimePoint::min();  // The last activity of another route.
};

}  // namespace cellfs::sched
