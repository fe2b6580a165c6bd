// Time. State machines take a TimePoint as an argument; only their drivers read a clock.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <ctime>

namespace cellfs {

using namespace std::chrono_literals;

// A monotonic clock that counts suspend, so that a lease expires while a laptop sleeps.
struct Clock {
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<Clock>;
  static constexpr bool is_steady = true;

  static time_point now() noexcept {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + duration(time.tv_nsec));
  }
};

using Duration = Clock::duration;
using TimePoint = Clock::time_point;

// Nanoseconds since the Unix epoch. It can jump, so it never times a lease.
inline int64_t get_wall_time_ns() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

// Saturates outside the years 1678 to 2261.
inline int64_t to_nanoseconds(const timespec& time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / std::nano::den - 1;
  return std::clamp(time.tv_sec, -kMaxSeconds, kMaxSeconds) * std::nano::den + time.tv_nsec;
}

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr int64_t to_milliseconds(Duration duration) { return duration / 1ms; }

}  // namespace cellfs
