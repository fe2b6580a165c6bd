#include "sched/load_average.h"

#include <gtest/gtest.h>

namespace cellfs::sched {
namespace {

TEST(LoadAverageTest, IgnoresAShortQueueAndFollowsAStandingOne) {
  constexpr TimePoint kStart(1h);
  LoadAverage load;
  load.set_count(100, kStart);
  load.set_count(0, kStart + 1ms);
  EXPECT_LT(load.get_mean(kStart + 1ms), 1);
  load.set_count(100, kStart + 1s);
  EXPECT_NEAR(load.get_mean(kStart + 2s), 100, 1);
  load.set_count(0, kStart + 2s);
  EXPECT_LT(load.get_mean(kStart + 3s), 1);
}

}  // namespace
}  // namespace cellfs::sched
