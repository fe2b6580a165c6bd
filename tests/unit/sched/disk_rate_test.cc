#include "sched/disk_rate.h"

#include <gtest/gtest.h>

namespace cellfs::sched {
namespace {

constexpr TimePoint kStartTime{1h};

double get_rate_after_delays(int delayed_count, bool has_backlog) {
  DiskRate rate({.request_count = kMinDelayedDiskReadCount});
  if (has_backlog) rate.record_backlog(kStartTime);
  for (int index = 0; index < delayed_count; ++index)
    rate.record_latency(kStartTime, 4096, kStartTime + 30ms);
  return rate.get_bytes_per_second() / kInitialDiskBytesPerSecond;
}

TEST(DiskRateTest, FallsOnceForEachStall) {
  EXPECT_DOUBLE_EQ(get_rate_after_delays(100, true), kDiskRateBackoff);
}

TEST(DiskRateTest, IgnoresASingleDelay) { EXPECT_DOUBLE_EQ(get_rate_after_delays(1, true), 1); }

TEST(DiskRateTest, IgnoresDelaysWithoutABacklog) {
  EXPECT_DOUBLE_EQ(get_rate_after_delays(100, false), 1);
}

}  // namespace
}  // namespace cellfs::sched
