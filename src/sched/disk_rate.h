#pragma once

#include "sched/parameters.h"

namespace cellfs::sched {

// Finds the rate at which a disk takes paced requests without delaying others. A limit on requests
// in flight would not do: a disk with a provisioned rate is fast until its budget is spent, and
// then stalls every request. Not thread-safe.
//
// The rate grows while it is used, and falls when requests are delayed beyond a limit. If the
// delays continue, they have another cause, and the limit rises until they end.
class DiskRate {
 public:
  // What shows that the device is saturated, and not just interrupted.
  struct Evidence {
    int request_count = 1;  // Of consecutive delayed requests.
    Duration duration{};    // For which such delays recur in each sample.
  };

  explicit DiskRate(Evidence evidence) : evidence_(evidence) {}

  double get_bytes_per_second() const { return bytes_per_second_; }

  void record_paced_cost(int64_t cost, TimePoint now);
  // For all writes. Until the device has been saturated, the rate is at least what it has taken.
  void record_throughput(int64_t cost, TimePoint now);
  void record_backlog(TimePoint now) { backlog_time_ = now; }
  // For every request that reached the device, paced or not.
  void record_latency(TimePoint start_time, int64_t cost, TimePoint now);

 private:
  // Records a delay.
  bool is_saturated(TimePoint start_time, TimePoint now);

  Evidence evidence_;
  double bytes_per_second_ = kInitialDiskBytesPerSecond;
  double growth_ = kMaxDiskRateGrowth;
  double delay_limit_seconds_ = to_seconds(kMinDiskDelayLimit);
  TimePoint sample_start_time_;
  int64_t sample_cost_ = 0;
  TimePoint throughput_start_time_;
  int64_t throughput_cost_ = 0;
  int64_t delayed_count_ = 0;  // Of consecutive requests.
  int64_t slow_count_ = 0;     // The same for kMinDiskDelayLimit.
  TimePoint slow_time_ = TimePoint::min();
  double saturating_rate_ = 0;  // The last one for which there was evidence.
  TimePoint delay_start_time_;  // Of the series of delays that lasts until delay_time_.
  TimePoint delay_time_ = TimePoint::min();
  TimePoint backlog_time_ = TimePoint::min();
  TimePoint backoff_time_ = TimePoint::min();
};

}  // namespace cellfs::sched
