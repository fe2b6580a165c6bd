#pragma once

#include <algorithm>

#include "base/clock.h"

namespace cellfs::rpc {

// Decides when a connection with pending calls is pinged, and when it is closed as dead. No I/O or
// clock, and not thread-safe.
class SilenceDetector {
 public:
  static constexpr Duration kPingDelay = 1s;
  static constexpr Duration kPingTimeout = 4s;

  struct Decision {
    bool should_ping = false;
    bool should_close = false;
    TimePoint next_check_time = TimePoint::max();
  };

  // The channel has stopped being idle.
  void record_wait_start(TimePoint now) { wait_start_time_ = now; }
  void record_call_timeout(TimePoint now) { timeout_time_ = now; }

  // `activity_time` is when the peer last showed that it is alive.
  Decision check_connection(TimePoint activity_time, bool has_calls, TimePoint now) {
    if (ping_time_ > activity_time) {
      if (now < ping_time_ + kPingTimeout) return {.next_check_time = ping_time_ + kPingTimeout};
      return {.should_close = true};
    }
    // Idle time is not silence, unless a call has timed out since the peer was last active.
    const bool has_timed_out = timeout_time_ > activity_time;
    if (!has_calls && !has_timed_out) return {};
    const TimePoint due_time =
        (has_timed_out ? activity_time : std::max(activity_time, wait_start_time_)) + kPingDelay;
    if (now < due_time) return {.next_check_time = due_time};
    ping_time_ = now;
    return {.should_ping = true, .next_check_time = now + kPingTimeout};
  }

 private:
  TimePoint wait_start_time_;
  TimePoint timeout_time_;
  TimePoint ping_time_;
};

}  // namespace cellfs::rpc
