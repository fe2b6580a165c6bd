#include "sched/disk_rate.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace cellfs::sched {

void DiskRate::record_paced_cost(int64_t cost, TimePoint now) {
  sample_cost_ += cost;
  const Duration elapsed = now - sample_start_time_;
  if (elapsed < kDiskSampleInterval) return;
  if (delay_time_ < sample_start_time_ &&
      sample_cost_ > kDiskRateBackoff * bytes_per_second_ * to_seconds(elapsed)) {
    bytes_per_second_ *= 1 + growth_;
    growth_ = std::min(growth_ + kDiskRateAcceleration, kMaxDiskRateGrowth);
  }
  delay_limit_seconds_ =
      std::max(delay_limit_seconds_ * (1 - kDiskDelayLimitDecay * (elapsed / kDiskSampleInterval)),
               to_seconds(kMinDiskDelayLimit));
  sample_start_time_ = now;
  sample_cost_ = 0;
}

void DiskRate::record_throughput(int64_t cost, TimePoint now) {
  throughput_cost_ += cost;
  const Duration elapsed = now - throughput_start_time_;
  if (elapsed < kDiskThroughputInterval) return;
  if (saturating_rate_ == 0)
    bytes_per_second_ = std::max(bytes_per_second_, throughput_cost_ / to_seconds(elapsed));
  throughput_start_time_ = now;
  throughput_cost_ = 0;
}

void DiskRate::record_latency(TimePoint start_time, int64_t cost, TimePoint now) {
  const double delay_seconds = to_seconds(now - start_time) - cost / bytes_per_second_;
  slow_count_ = delay_seconds > to_seconds(kMinDiskDelayLimit) ? slow_count_ + 1 : 0;
  if (slow_count_ >= evidence_.request_count) {
    // A limit that outlasted its cause would hide saturation.
    if (start_time > std::exchange(slow_time_, now) + kMinDiskBackoffInterval)
      delay_limit_seconds_ = to_seconds(kMinDiskDelayLimit);
  }
  delayed_count_ = delay_seconds > delay_limit_seconds_ ? delayed_count_ + 1 : 0;
  if (delayed_count_ < evidence_.request_count || start_time <= backoff_time_ ||
      backlog_time_ < start_time - kDiskSampleInterval) {
    return;
  }
  if (!is_saturated(start_time, now)) return;
  if (now < backoff_time_ + kMinDiskBackoffInterval)
    delay_limit_seconds_ = std::min(1.5 * delay_limit_seconds_, to_seconds(kQueueTimeout));
  bytes_per_second_ = std::max(bytes_per_second_ * kDiskRateBackoff, kMinDiskBytesPerSecond);
  growth_ = kMinDiskRateGrowth;
  backoff_time_ = delay_start_time_ = now;
}

bool DiskRate::is_saturated(TimePoint start_time, TimePoint now) {
  const bool is_new_series = start_time > std::exchange(delay_time_, now) + kDiskSampleInterval;
  if (is_new_series) delay_start_time_ = now;
  if (now - delay_start_time_ >= evidence_.duration) {
    saturating_rate_ = bytes_per_second_;
    return true;
  }
  if (is_new_series && now < backoff_time_ + kMinDiskBackoffInterval / 2) {
    // The rate cannot have regained the limit yet, so these delays do not depend on it.
    saturating_rate_ = 0;
    growth_ = kMaxDiskRateGrowth;
  }
  // Collecting the evidence again would delay users again.
  return std::abs(bytes_per_second_ - saturating_rate_) < kDiskRateTolerance * saturating_rate_;
}

}  // namespace cellfs::sched
