#include "fileserver/volumes/pacer.h"

#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

// The CPUs that one worker gets on a 4-CPU server.
double measure_share(double user_cpu_count, uint64_t call_rate, bool is_saturated = false) {
  Pacer pacer(4);
  pacer.observe_load(1s, std::chrono::duration_cast<Duration>(1s * user_cpu_count), call_rate);
  const TimePoint start_time{1h};
  TimePoint now = start_time;
  for (int index = 0; index < 1000; ++index) {
    now += 1ms;
    now += pacer.charge_work(1ms, now, is_saturated);
  }
  return 1 / to_seconds(now - start_time);
}

TEST(PacerTest, DoesNotDelayAnIdleServer) { EXPECT_DOUBLE_EQ(measure_share(3, 10), 1); }

TEST(PacerTest, UsesWhatUsersLeave) { EXPECT_NEAR(measure_share(1.9, 50'000), 0.5, 0.01); }

TEST(PacerTest, KeepsAMinimumShareUnderOverload) {
  EXPECT_NEAR(measure_share(4, 200'000), 4 * Pacer::kMinShare, 0.01);
}

TEST(PacerTest, KeepsASmallerShareOfASaturatedServer) {
  EXPECT_NEAR(measure_share(4, 200'000, true), 4 * Pacer::kSaturatedShare, 0.01);
}

}  // namespace
}  // namespace cellfs::fileserver
