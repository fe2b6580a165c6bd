#pragma once

#include <atomic>
#include <thread>

#include "base/clock.h"

namespace cellfs {

// The time in which one thread polls for work instead of sleeping, which saves its wake-up.
//
// Polling pays only on an otherwise idle CPU: a sleeping thread preempts others when its work
// arrives, and a polling one does not. So it is suspended once another thread has needed the CPU.
class PollWindow {
 public:
  // Any thread may call it. Of concurrent calls, either one can take effect.
  void extend_until(TimePoint time) {
    if (time > end_time_.load()) end_time_.store(time, std::memory_order_relaxed);
  }

  // Call it after a poll that found no work. Yields the CPU, and returns whether to poll again.
  bool continue_polling(TimePoint now) {
    if (now >= end_time_.load() || now < suspension_end_time_) return false;
    std::this_thread::yield();
    if (Clock::now() - now > kMaxYieldDuration) suspension_end_time_ = now + kSuspensionDuration;
    return true;
  }

 private:
  static constexpr Duration kMaxYieldDuration = 500us;
  static constexpr Duration kSuspensionDuration = 50ms;

  std::atomic<TimePoint> end_time_;
  TimePoint suspension_end_time_;
};

}  // namespace cellfs
