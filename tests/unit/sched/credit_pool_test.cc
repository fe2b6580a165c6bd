#include "sched/credit_pool.h"

#include "sched/credit_ledger.h"
#include "support/testing.h"

namespace cellfs::sched {
namespace {

TEST(CreditPoolTest, ExtremeDemandDoesNotBypassTheQueue) {
  const TimePoint now(1h);
  CreditPool pool;
  CreditPool::Member member;
  pool.add_member(member, PrincipalId{1}, "client");
  CreditLedger ledger;
  ledger.record_demand({INT64_MAX, INT64_MAX});
  ledger.admit_calls();
  const std::optional<Grant> grant = pool.apply_report(member, *ledger.take_report(), now);
  EXPECT_EQ(grant.value_or(Grant()).input.byte_count, 0);
  pool.remove_member(member, now);
}

TEST(CreditPoolTest, LightCallBypassesTheQueueOnlyWithoutCongestion) {
  for (const Duration delay : {kTargetLinkDelay, 10 * kCongestionDelay}) {
    const TimePoint now(1h);
    CreditPool pool;
    CreditPool::Member member;
    pool.add_member(member, PrincipalId{1}, "client");
    const CreditReport report{.demand = {.call_count = 1},
                              .confirmations = {{.sample = {now - delay, 0s, delay}}}};
    EXPECT_EQ(pool.apply_report(member, report, now).has_value(), delay < kCongestionDelay);
    pool.remove_member(member, now);
  }
}

TEST(CreditPoolTest, ConnectionLeavesTheQueueWhileItReturnsNoProbes) {
  TimePoint now(1h);
  CreditPool pool;
  CreditPool::Member member;
  pool.add_member(member, PrincipalId{1}, "client");
  CreditLedger ledger;
  const auto exchange_credits_for = [&](Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += kProbeInterval) {
      if (const auto report = ledger.take_report())
        ledger.apply_grant(pool.apply_report(member, *report, now).value_or(Grant()));
      while (const auto entry = pool.take_grant(now)) ledger.apply_grant(entry->grant);
    }
  };
  ledger.record_reply(kGiB);
  ledger.record_demand({INT64_MAX, INT64_MAX});
  exchange_credits_for(1100ms);
  EXPECT_FALSE(pool.has_waiters());

  const int64_t previous_limit = ledger.get_output_limit();
  EXPECT_TRUE(ledger.record_probe_return(now, 1ms));
  exchange_credits_for(100ms);
  EXPECT_GT(ledger.get_output_limit(), previous_limit);
  pool.remove_member(member, now);
}

TEST(CreditPoolTest, LoneStreamHasAProbeInFlightWheneverItsWindowIsClosed) {
  TimePoint now(1h);
  CreditPool pool;
  CreditPool::Member member;
  pool.add_member(member, PrincipalId{1}, "client");
  CreditLedger ledger;
  ledger.record_reply(1024 * kGiB);
  for (int round = 0; round < 2000; ++round) {
    int probe_count = 0;
    const auto apply_grant = [&](const Grant& grant) {
      probe_count += ledger.apply_grant(grant) ? 1 : 0;
    };
    apply_grant(pool.apply_report(member, ledger.take_report().value(), now).value_or(Grant()));
    while (const auto entry = pool.take_grant(now)) apply_grant(entry->grant);
    ASSERT_GT(probe_count, 0) << "round " << round;
    // The window grows in some rounds, and the others make it drain.
    now += round % 3 == 0 ? 500us : 1100us;
    for (; probe_count > 0; --probe_count) ledger.record_probe_return(now, 20us);
  }
  pool.remove_member(member, now);
}

}  // namespace
}  // namespace cellfs::sched
