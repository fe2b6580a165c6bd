#include "location/read_budget.h"

#include <gtest/gtest.h>

namespace cellfs::location {
namespace {

TEST(ReadBudgetTest, LimitsOnlyTheHeavyUserToAQuarterOfTheTime) {
  constexpr PrincipalId kHeavyUser{1};
  constexpr PrincipalId kLightUser{2};
  ReadBudget budget;
  int read_count = 0;
  for (TimePoint now(1s); now < TimePoint(5s); now += 1ms) {
    ASSERT_FALSE(budget.is_exhausted(kLightUser, now));
    budget.record_read(kLightUser, 10us, now);
    if (budget.is_exhausted(kHeavyUser, now)) continue;
    budget.record_read(kHeavyUser, 1ms, now);
    ++read_count;
  }
  EXPECT_NEAR(read_count, 1000, 20);
}

}  // namespace
}  // namespace cellfs::location
