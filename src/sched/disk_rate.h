#pragma once

#include "sched/parameters.h"

namespace cellfs::sched {

// Finds the rate at which a disk takes paced requests without delaying others. A limit on requests
// in flight would not do: a disk with a provisioned rate is fast until its budget is spent, and
// then stalls every request. Not thread-safe.
//
// The rate grows while it is used, and falls when requests are delayed beyond a limit. Delays that
// continue have another cause. Isolated ones are then ignored, and others raise the limit until
// they end.
class DiskRate {
 public:
  // A delay counts if `min_delayed_count` consecutive requests have it.
  explicit DiskRate(int min_delayed_count) : min_delayed_count_(min_delayed_count) {}

  double get_bytes_per_second() const { return bytes_per_second_; }

  void record_paced_cost(int64_t cost, TimePoint now);
  void record_backlog(TimePoint now) { backlog_time_ = now; }
  // For every request that reached the device, paced or not.
  void record_latency(TimePoint start_time, int64_t cost, TimePoint now);

 private:
  int min_delayed_count_;
  double bytes_per_second_ = kInitialDiskBytesPerSecond;
  double growth_ = kMaxDiskRateGrowth;
  double delay_limit_seconds_ = to_seconds(kMinDiskDelayLimit);
  TimePoint sample_start_time_;
  int64_t sample_cost_ = 0;
  int64_t delayed_count_ = 0;  // Of consecutive requests.
  int64_t slow_count_ = 0;     // The same for kMinDiskDelayLimit.
  TimePoint slow_time_ = TimePoint::min();
  TimePoint delay_time_ = TimePoint::min();  // When the last counted delay ended.
  TimePoint backlog_time_ = TimePoint::min();
  TimePoint backoff_time_ = TimePoint::min();
};

}  // namespace cellfs::sched
