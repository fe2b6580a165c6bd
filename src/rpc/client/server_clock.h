#pragma once

#include <optional>

#include "base/clock.h"

namespace cellfs::rpc {

// A lower bound of the server's clock, from the timestamps on one connection. A deadline that is
// converted with it passes on the server no later than on the client, however long the call is
// delayed. Timestamps are milliseconds modulo 2^32. No I/O or clock, and not thread-safe.
class ServerClock {
 public:
  // The server read `timestamp_ms` between `earliest_time` and `latest_time`.
  void record_timestamp(uint32_t timestamp_ms, TimePoint earliest_time, TimePoint latest_time) {
    const auto get_lead_ms = [&](TimePoint time) {
      return static_cast<int32_t>(timestamp_ms - convert_time(time - get_max_drift(time)));
    };
    // The second condition holds if the server's clock has stopped, as in a paused VM.
    if (sample_time_ && get_lead_ms(latest_time) < 0 && get_lead_ms(earliest_time) >= 0) return;
    sample_ms_ = timestamp_ms;
    sample_time_ = latest_time;
  }

  // Needs a timestamp. The drift takes at most half the timeout, so that the first call on a
  // connection that was idle for days is not refused.
  uint32_t convert_deadline(TimePoint deadline, TimePoint now) const {
    deadline = std::min(deadline, now + kMaxTimeout);
    const Duration timeout = std::max<Duration>(deadline - now, 0s);
    return convert_time(deadline - std::min(get_max_drift(deadline), timeout / 2));
  }

 private:
  static constexpr int kDriftDivisor = 10'000;  // The clocks' rates may differ by 100 ppm.
  static constexpr Duration kMaxTimeout = std::chrono::days(20);  // Below 2^31 ms.

  Duration get_max_drift(TimePoint time) const { return (time - *sample_time_) / kDriftDivisor; }
  uint32_t convert_time(TimePoint time) const {
    return sample_ms_ + std::chrono::floor<std::chrono::milliseconds>(time - *sample_time_).count();
  }

  uint32_t sample_ms_ = 0;
  std::optional<TimePoint> sample_time_;
};

}  // namespace cellfs::rpc
