// When this process did not run, as after SIGSTOP or in a frozen virtual machine. Its peers could
// not reach it then, so that time must not count as their silence. No clock. Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "base/clock.h"

namespace cellfs {

class PauseHistory {
 public:
  // A longer time between two ticks is a pause.
  static constexpr Duration kMaxTickInterval = 750ms;

  // A history without ticks, and so without pauses.
  static const PauseHistory& get_empty();

  // One thread calls it, several times in each kMaxTickInterval.
  void record_tick(TimePoint now);
  // The time to compare with the expiry of a `timeout` that runs only while the process does. It
  // includes a pause that no tick has ended yet, because other threads can resume first.
  TimePoint subtract_pauses(TimePoint now, Duration timeout) const;

 private:
  static constexpr size_t kMaxPauseCount = 256;

  struct Pause {
    TimePoint start;
    TimePoint end;
  };

  mutable std::mutex mutex_;
  std::deque<Pause> pauses_;  // Newest first.
  // Written under mutex_, the second before the first.
  std::atomic<TimePoint> tick_time_ = TimePoint::max();
  std::atomic<TimePoint> last_pause_end_ = TimePoint::min();
};

}  // namespace cellfs
