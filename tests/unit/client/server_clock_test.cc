#include "client/server_clock.h"

#include <gtest/gtest.h>

namespace cellfs::client {
namespace {

constexpr int64_t kServerTimeNs = 1'000'000'000;

TEST(ServerClock, MovesOnlyIfAReplyProvesItWrong) {
  ServerClock clock;
  const TimePoint start;
  clock.observe_reply(kServerTimeNs, start, start + 10ns);  // The local wall clock is far ahead.
  EXPECT_EQ(clock.get_time_ns(start + 10ns), kServerTimeNs);
  clock.observe_reply(kServerTimeNs + 150, start + 100ns, start + 900ns);
  EXPECT_EQ(clock.get_time_ns(start + 10ns), kServerTimeNs);
  clock.observe_reply(kServerTimeNs + 5000, start + 1000ns, start + 1010ns);
  EXPECT_EQ(clock.get_time_ns(start + 1010ns), kServerTimeNs + 5000);
}

}  // namespace
}  // namespace cellfs::client
