#include <gtest/gtest.h>

#include "fileserver/jobs/move_protocol.h"

namespace cellfs::fileserver {
namespace {

TEST(WriterThrottleTest, PausesOnlyWhileLargeRoundsDoNotShrink) {
  WriterThrottle throttle;
  for (const uint64_t size_mib : {4000, 1000, 100, 5, 5, 5}) throttle.finish_round(size_mib * kMiB);
  EXPECT_EQ(throttle.get_pause_duration(), 0s);
  throttle.finish_round(kGiB);
  EXPECT_EQ(throttle.get_pause_duration(), 40ms);
  for (int count = 0; count < 10; ++count) throttle.finish_round(kGiB);
  EXPECT_EQ(throttle.get_pause_duration(), WriterThrottle::kMaxPauseDuration);
}

}  // namespace
}  // namespace cellfs::fileserver
