#include "rpc/client/server_clock.h"

#include <gtest/gtest.h>

namespace cellfs::rpc {
namespace {

constexpr TimePoint kStartTime(1h);

TEST(ServerClockTest, KeepsTheLeastDelayedTimestamp) {
  ServerClock clock;
  clock.record_timestamp(0, kStartTime, kStartTime + 3s);
  EXPECT_EQ(clock.convert_deadline(kStartTime + 5s, kStartTime + 3s), 1999U);
  clock.record_timestamp(3000, kStartTime + 3s, kStartTime + 3s);
  clock.record_timestamp(3100, kStartTime + 3s, kStartTime + 4s);
  EXPECT_EQ(clock.convert_deadline(kStartTime + 5s, kStartTime + 4s), 4999U);
}

TEST(ServerClockTest, FollowsAServerClockThatHasStopped) {
  ServerClock clock;
  clock.record_timestamp(0, kStartTime, kStartTime);
  clock.record_timestamp(10, kStartTime + 60s, kStartTime + 60s);
  EXPECT_EQ(clock.convert_deadline(kStartTime + 61s, kStartTime + 60s), 1009U);
}

TEST(ServerClockTest, DriftTakesAtMostHalfTheTimeoutAndTimestampsWrap) {
  ServerClock clock;
  clock.record_timestamp(UINT32_MAX, kStartTime, kStartTime);
  EXPECT_EQ(clock.convert_deadline(kStartTime + 1000s, kStartTime + 998s), 999'899U);
  EXPECT_EQ(clock.convert_deadline(kStartTime + 24h + 2s, kStartTime + 24h), 86'400'999U);
  EXPECT_LT(clock.convert_deadline(TimePoint::max(), kStartTime), uint32_t{INT32_MAX});
}

}  // namespace
}  // namespace cellfs::rpc
