#pragma once

#include <atomic>
#include <thread>
#include <utility>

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
    record_poll(now);
    std::this_thread::yield();
    if (Clock::now() - now > kMaxYieldDuration) suspension_end_time_ = now + kSuspensionDuration;
    return true;
  }

  // The CPU time that this process's threads have spent in polls that found no work. Thread-safe.
  static Duration get_total_idle_time() { return Duration(total_idle_ticks_.load()); }

 private:
  // Two polls that are further apart had work, or another thread, between them.
  static constexpr Duration kMaxEmptyPollDuration = 4us;
  static constexpr Duration kIdleTimeBatch = 1ms;
  static constexpr Duration kMaxYieldDuration = 500us;
  static constexpr Duration kSuspensionDuration = 50ms;

  void record_poll(TimePoint now) {
    const Duration interval = now - std::exchange(last_poll_time_, now);
    if (interval <= kMaxEmptyPollDuration) idle_time_ += interval;
    if (idle_time_ >= kIdleTimeBatch) total_idle_ticks_ += std::exchange(idle_time_, {}).count();
  }

  static inline std::atomic<Duration::rep> total_idle_ticks_ = 0;

  std::atomic<TimePoint> end_time_;
  TimePoint suspension_end_time_;
  TimePoint last_poll_time_;
  Duration idle_time_{};  // Not yet in total_idle_ticks_.
};

}  // namespace cellfs
