#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>

#include "base/clock.h"
#include "proto/control.pb.h"

namespace cellfs {

// Counts durations. One thread records, without a locked instruction; any thread may read.
class DurationHistogram {
 public:
  void record_duration(Duration duration) {
    const auto* bound =
        std::ranges::find_if(kBounds, [&](Duration limit) { return duration <= limit; });
    add_relaxed(counts_[bound - kBounds.begin()], 1);
    add_relaxed(sum_us_, duration / 1us);
  }

  // Adds the counts to those that `metric` has from other histograms.
  void add_to_metric(pb::Metric& metric) const {
    metric.set_value(metric.value() + sum_us_ / 1e6);
    uint64_t cumulative_count = 0;
    for (int index = 0; index < std::ssize(counts_); ++index) {
      auto& bucket =
          index < metric.buckets_size() ? *metric.mutable_buckets(index) : *metric.add_buckets();
      cumulative_count += counts_[index];
      bucket.set_upper_bound(index < std::ssize(kBounds) ? to_seconds(kBounds[index]) : INFINITY);
      bucket.set_cumulative_count(bucket.cumulative_count() + cumulative_count);
    }
  }

 private:
  static constexpr std::array<Duration, 12> kBounds = {100us, 250us, 500us, 1ms,   2ms, 5ms,
                                                       10ms,  20ms,  50ms,  200ms, 1s,  10s};

  static void add_relaxed(std::atomic<uint64_t>& counter, uint64_t amount) {
    counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
  }

  std::array<std::atomic<uint64_t>, kBounds.size() + 1> counts_{};
  std::atomic<uint64_t> sum_us_ = 0;
};

}  // namespace cellfs
