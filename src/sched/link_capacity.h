#pragma once

#include <algorithm>

#include "sched/parameters.h"

namespace cellfs::sched {

// Estimates the bytes that a link carries in kCongestionDelay, from the delay that the bytes in
// flight cause. Not thread-safe.
class LinkCapacity {
 public:
  // Before the first round, the link may be the slowest supported one, of 2 Mbit/s.
  int64_t get_byte_count() const { return byte_count_; }
  double get_bytes_per_second() const { return byte_count_ / to_seconds(kCongestionDelay); }
  // Whether it exceeds the windows' drain. The expected cost of calls can double the estimate.
  bool is_fast() const { return get_bytes_per_second() >= 2 * kMinDrainBytesPerSecond; }
  // False until a queue has shown it.
  bool is_under_min_window() const {
    return mean_byte_count_ * to_seconds(kCongestionDelay) < kMinWindowBytes * mean_delay_s_;
  }

  // For a round trip of `duration`, in which `byte_count` in flight has caused `queue_delay`.
  // Jitter can make that negative.
  void record_round(int64_t byte_count, Duration queue_delay, Duration duration) {
    // Long rounds count most, since a slow link also has short ones, whose grants were for calls.
    const double weight = std::clamp(to_seconds(duration) / to_seconds(kTimeConstant), 0x1p-5, 0.5);
    // The bound keeps one stall from making a fast link look slow for long.
    const double delay_s =
        std::min(to_seconds(queue_delay), 4 * (mean_delay_s_ + to_seconds(kCongestionDelay)));
    mean_byte_count_ += weight * (byte_count - mean_byte_count_);
    mean_delay_s_ = std::max(mean_delay_s_ + weight * (delay_s - mean_delay_s_), 1e-9);
    byte_count_ =
        std::clamp<double>(mean_byte_count_ * to_seconds(kCongestionDelay) / mean_delay_s_,
                           kMinByteCount, std::min(byte_count_ * 3 / 2, kMaxWindowBytes));
  }

 private:
  static constexpr Duration kTimeConstant = 500ms;
  static constexpr int64_t kMinByteCount = 6 * kKiB;

  int64_t byte_count_ = 2 * kMinByteCount;
  double mean_byte_count_ = 0;
  double mean_delay_s_ = 0;
};

}  // namespace cellfs::sched
