#include "store/log_throttle.h"

#include <gtest/gtest.h>

namespace cellfs::store {
namespace {

TEST(LogThrottleTest, LaggingCompactionsRefuseOnlyTheHeavyAccount) {
  LogThrottle throttle;
  throttle.charge_account(1, 1'000'000);
  throttle.charge_account(2, 1'000);
  EXPECT_TRUE(throttle.is_admitted(1, LogThrottle::compute_compaction_lag(20)));
  EXPECT_FALSE(throttle.is_admitted(1, LogThrottle::compute_compaction_lag(24)));
  EXPECT_TRUE(throttle.is_admitted(2, LogThrottle::compute_compaction_lag(1000)));
}

TEST(LogThrottleTest, RefusesTheHeavyAccountFirstAndAllAtTheMaximumLag) {
  constexpr AccountId kHeavy = 1;
  constexpr AccountId kLight = 2;
  LogThrottle throttle;
  throttle.charge_account(kHeavy, 1'000'000);
  throttle.charge_account(kLight, 10'000);
  EXPECT_TRUE(throttle.is_admitted(kHeavy, 1));
  EXPECT_FALSE(throttle.is_admitted(kHeavy, 2));
  EXPECT_TRUE(throttle.is_admitted(kLight, 2));
  EXPECT_FALSE(throttle.is_admitted(kLight, LogThrottle::kMaxLag));
  throttle.reset_accounts();
  EXPECT_TRUE(throttle.is_admitted(kHeavy, 2));
  EXPECT_FALSE(throttle.is_admitted(kHeavy, LogThrottle::kMaxLag));
}

}  // namespace
}  // namespace cellfs::store
