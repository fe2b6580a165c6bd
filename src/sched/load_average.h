#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>

#include "sched/parameters.h"

namespace cellfs::sched {

// The exponential moving mean over time of a count. One thread at a time may set it. A concurrent
// reader may mix two successive states, which is precise enough for a hint.
class LoadAverage {
 public:
  void set_count(size_t count, TimePoint now) {
    if (count == count_) return;
    mean_.store(get_mean(now), std::memory_order_release);
    change_time_.store(now, std::memory_order_release);
    count_.store(count, std::memory_order_release);
  }

  double get_mean(TimePoint now) const {
    const auto count = static_cast<double>(count_);
    const Duration age =
        std::clamp<Duration>(now - change_time_.load(), 0s, 50 * kLoadTimeConstant);
    return std::lerp(count, mean_.load(),
                     std::exp(-to_seconds(age) / to_seconds(kLoadTimeConstant)));
  }

 private:
  std::atomic<size_t> count_ = 0;
  std::atomic<TimePoint> change_time_{};
  std::atomic<double> mean_ = 0;  // At change_time_.
};

}  // namespace cellfs::sched
