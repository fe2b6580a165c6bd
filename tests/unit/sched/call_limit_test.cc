#include "sched/call_limit.h"

#include <gtest/gtest.h>

#include <utility>

namespace cellfs::sched {
namespace {

class CallLimitTest : public ::testing::Test {
 protected:
  // The user fills the limit, and the disk serves `served_count` calls before the rest time out.
  // Returns the number of refusals.
  int run_rounds(int served_count, int round_count) {
    int refusal_count = 0;
    for (int round = 0; round < round_count; ++round) {
      const int call_count = limit_.get_max_call_count(now_);
      now_ += kQueueTimeout;
      for (int index = served_count; index < call_count; ++index, ++refusal_count)
        limit_.record_timeout(now_);
    }
    return refusal_count;
  }

  CallLimit limit_;
  TimePoint now_{1h};
};

TEST_F(CallLimitTest, SettlesAtWhatTheDiskServesAndRecovers) {
  for (const int served_count : {40, 2}) {
    run_rounds(served_count, 10);
    EXPECT_LT(run_rounds(served_count, 100), 10 * served_count);
    const auto tolerance = 1 + served_count / 10;
    EXPECT_NEAR(limit_.get_max_call_count(now_), served_count, tolerance);
  }
  run_rounds(0, 10);
  EXPECT_EQ(limit_.get_max_call_count(now_), 1);
  EXPECT_EQ(limit_.get_max_call_count(now_ + 5s), kMaxUserCallCount);
}

// Thousands of equal users share the loop, so each has only a few calls in flight.
TEST_F(CallLimitTest, RestrictsAHeavyUserWithFewActiveCalls) {
  for (int round = 0; round < 5; ++round) {
    const TimePoint start_time = std::exchange(now_, now_ + kQueueTimeout);
    const int call_count = std::min(limit_.get_max_call_count(start_time), 3);
    limit_.add_active_calls(call_count, start_time);
    for (int index = 0; index < call_count; ++index) {
      limit_.add_active_calls(-1, start_time);
      limit_.record_heavy_refusal(now_);
    }
  }
  EXPECT_EQ(limit_.get_max_call_count(now_), 1);
}

TEST_F(CallLimitTest, RefusalsAmongManyServedCallsLowerTheLimitByOneEach) {
  constexpr int kRefusalCount = 20;
  limit_.add_active_calls(1000, now_);
  limit_.add_active_calls(-1000, now_);
  for (int index = 0; index < kRefusalCount; ++index) limit_.record_heavy_refusal(now_);
  EXPECT_EQ(limit_.get_max_call_count(now_), kMaxUserCallCount - kRefusalCount);
}

TEST_F(CallLimitTest, StuckCallsStopCountingAndTheLimitRemains) {
  run_rounds(0, 10);
  const TimePoint start_time = now_;
  limit_.add_active_calls(5, start_time);
  EXPECT_EQ(limit_.count_free_calls(now_ + kCallCountingInterval), -4);
  now_ += 2 * kCallCountingInterval;
  EXPECT_EQ(limit_.count_free_calls(now_), 1);

  limit_.add_active_calls(1, now_);
  limit_.add_active_calls(-5, start_time);
  EXPECT_EQ(limit_.count_free_calls(now_), 0);
}

}  // namespace
}  // namespace cellfs::sched
