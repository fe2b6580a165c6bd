#include "sched/call_limit.h"

#include <gtest/gtest.h>

namespace cellfs::sched {
namespace {

// The user fills the limit, and the disk serves `served_count` calls before the rest time out.
// Returns the number of refusals.
int run_rounds(CallLimit& limit, int served_count, int round_count) {
  int refusal_count = 0;
  for (int round = 0; round < round_count; ++round) {
    const int call_count = limit.get_call_count();
    for (int index = 0; index < call_count; ++index)
      index < served_count ? limit.record_completion() : limit.record_refusal();
    refusal_count += std::max(call_count - served_count, 0);
  }
  return refusal_count;
}

TEST(CallLimitTest, SettlesAtWhatTheDiskServesAndRecovers) {
  CallLimit limit;
  run_rounds(limit, 40, 10);
  EXPECT_LT(run_rounds(limit, 40, 100), 80);
  EXPECT_NEAR(limit.get_call_count(), 40, 2);
  run_rounds(limit, 0, 10);
  EXPECT_EQ(limit.get_call_count(), kMinUserCallCount);
  run_rounds(limit, 1000, 300);
  EXPECT_EQ(limit.get_call_count(), kMaxUserCallCount);
}

}  // namespace
}  // namespace cellfs::sched
