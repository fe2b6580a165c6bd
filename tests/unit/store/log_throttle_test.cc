#include "store/log_throttle.h"

#include <gtest/gtest.h>

namespace cellfs::store {
namespace {

constexpr AccountId kLightAccount = 0;

TEST(LogThrottleTest, LightAccountIsAdmittedWhileItIsTheOnlyOneThatLogs) {
  constexpr AccountId kHeavyAccount = 1;
  LogThrottle throttle;
  throttle.charge_account(kLightAccount, 500 * kKiB);
  EXPECT_TRUE(throttle.is_admitted(kLightAccount, LogThrottle::kMaxLongLag));
  throttle.charge_account(kHeavyAccount, 300 * kMiB);
  EXPECT_TRUE(throttle.is_admitted(kHeavyAccount, 1));
  EXPECT_FALSE(throttle.is_admitted(kHeavyAccount, LogThrottle::kMinThrottledLag));
  throttle.reset_accounts();
  EXPECT_TRUE(throttle.is_admitted(kHeavyAccount, LogThrottle::kMaxLongLag));
}

TEST(LogThrottleTest, AnyNumberOfHeavyAccountsLeavesABoundedLagAndRoomForALightOne) {
  constexpr uint64_t kCommitBytes = 8 * kKiB;
  constexpr double kBytesPerLag = 48 * kMiB;
  for (const AccountId account_count : {1, 10, 500, 20'000}) {
    LogThrottle throttle;
    throttle.charge_account(kLightAccount, kCommitBytes / 2);
    double lag = 0;
    for (AccountId account = 0; throttle.is_admitted(1 + account, lag);
         account = (account + 1) % account_count) {
      throttle.charge_account(1 + account, kCommitBytes);
      lag += kCommitBytes / kBytesPerLag;
    }
    EXPECT_LT(lag, 3.5) << account_count;
    EXPECT_TRUE(throttle.is_admitted(kLightAccount, lag)) << account_count;
  }
}

}  // namespace
}  // namespace cellfs::store
