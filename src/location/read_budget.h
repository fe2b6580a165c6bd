#pragma once

#include <map>

#include "base/clock.h"
#include "base/ids.h"

namespace cellfs::location {

// Limits each user's reads to a quarter of the state machine's loop, which serves all linearizable
// reads and changes in FIFO order. No I/O or clock, and not thread-safe.
class ReadBudget {
 public:
  bool is_exhausted(PrincipalId user, TimePoint now) const {
    const auto entry = paid_times_.find(user);
    return entry != paid_times_.end() && entry->second > now + kBurst;
  }

  void record_read(PrincipalId user, Duration cost, TimePoint now) {
    if (now >= next_cleanup_time_) {
      std::erase_if(paid_times_, [&](const auto& entry) { return entry.second <= now; });
      next_cleanup_time_ = now + 1s;
    }
    TimePoint& paid_time = paid_times_[user];
    paid_time = std::max(paid_time, now) + kCostFactor * std::min(cost, kMaxCost);
  }

 private:
  static constexpr int kCostFactor = 4;
  static constexpr Duration kBurst = 50ms;
  static constexpr Duration kMaxCost = 10ms;  // A longer read was preempted.

  std::map<PrincipalId, TimePoint> paid_times_;  // When the user's share covers all past reads.
  TimePoint next_cleanup_time_;
};

}  // namespace cellfs::location
