#include "sched/credit_ledger.h"

#include "support/testing.h"

namespace cellfs::sched {
namespace {

TEST(CreditLedgerTest, CpuTimeBetweenCallsIsNotExpectedOfTheNextCall) {
  CreditLedger ledger;
  ledger.record_call(0);
  ledger.record_reply(0);
  for (int renewal_count = 0; renewal_count < 20'000; ++renewal_count) ledger.record_cpu_time(40us);
  ledger.record_demand({.call_count = 2});
  EXPECT_LE(ledger.admit_calls(), 2 * kLoopBurst);
}

TEST(CreditLedgerTest, WithdrawnAllowanceStillCoversARequestThatHasBegun) {
  CreditLedger ledger;
  ledger.update_limit({2, 64 * kKiB}, /*has_output=*/true);
  ledger.record_call(8 * kKiB);
  EXPECT_EQ(ledger.update_limit({}, /*has_output=*/true), Credits(1, 8 * kKiB));
}

TEST(CreditLedgerTest, GrantBeyondTheDemandIsWithdrawn) {
  CreditLedger ledger;
  ledger.record_demand({.call_count = 50});
  ledger.apply_grant({.input = {.call_count = 50}});
  EXPECT_EQ(ledger.update_limit({}, /*has_output=*/false), Credits(50, 0));
  ledger.record_demand({});
  EXPECT_EQ(ledger.update_limit({}, /*has_output=*/true), Credits());
}

TEST(CreditLedgerTest, WithheldCreditIsAnnouncedOnce) {
  CreditLedger ledger;
  ledger.update_limit({2, 0}, /*has_output=*/true);
  EXPECT_FALSE(ledger.is_busy());
  ledger.record_demand({.call_count = 50});
  EXPECT_EQ(ledger.update_limit({2, 0}, /*has_output=*/false), Credits(2, 0));
  EXPECT_TRUE(ledger.is_busy());
  EXPECT_EQ(ledger.update_limit({2, 0}, /*has_output=*/true), std::nullopt);
  ledger.apply_grant({.input = {.call_count = 50}});
  EXPECT_EQ(ledger.update_limit({2, 0}, /*has_output=*/false), Credits(50, 0));
  EXPECT_FALSE(ledger.is_busy());
}

TEST(CreditLedgerTest, AdmissionWaitsForTheCallsOfOneGrant) {
  CreditLedger ledger;
  ledger.record_demand({.call_count = 1000});
  while (ledger.needs_admission({})) ledger.admit_calls();
  EXPECT_EQ(ledger.take_report()->demand.call_count, kMaxGrantCallCount);
}

TEST(CreditLedgerTest, AdmissionStaysWithinTheCallWindow) {
  for (const auto& [window, expected_count] : {std::pair(3, 3), {-5, 1}}) {
    CreditLedger ledger;
    ledger.set_call_window(window);
    ledger.record_demand({.call_count = 1000});
    while (ledger.needs_admission({})) ledger.admit_calls();
    EXPECT_EQ(ledger.take_report()->demand.call_count, expected_count);
  }
}

TEST(CreditLedgerTest, AwaitsAGrantOnlyForAdmittedCallsAndLargeReplies) {
  CreditLedger ledger;
  ledger.record_demand({1, 0});
  EXPECT_FALSE(ledger.awaits_grant());
  ledger.admit_calls();
  EXPECT_TRUE(ledger.awaits_grant());
  ledger.apply_grant({.input = {1, 0}});
  EXPECT_FALSE(ledger.awaits_grant());
  ledger.record_reply(8 * kKiB);
  EXPECT_TRUE(ledger.awaits_grant());
}

TEST(CreditLedgerTest, ProbesWaitForItsDepartureIsNoLinkDelay) {
  const TimePoint now(1h);
  CreditLedger ledger;
  ledger.apply_grant({.probe = Probe{.send_time = now}});
  ledger.record_probe_departure(now + 5ms);
  ledger.record_probe_departure(now + 6ms);
  ledger.record_probe_return(now + 8ms, 1ms);
  EXPECT_EQ(ledger.take_report()->confirmations.at(0).sample.delay, 2ms);
}

TEST(CreditLedgerTest, NegativeDemandNeedsNoAdmission) {
  CreditLedger ledger;
  ledger.record_call(0);
  ledger.record_demand({INT64_MIN, kMiB});
  EXPECT_FALSE(ledger.needs_admission({}));
  EXPECT_EQ(ledger.take_report()->demand.call_count, 0);
}

TEST(CreditLedgerTest, OnlyTheFirstSmallCallAndTheirAccumulatedCostAreReported) {
  CreditLedger ledger;
  int report_count = 0;
  for (int call_count = 0; call_count <= kReportedCostBytes / kCallCostBytes; ++call_count) {
    ledger.record_call(0);
    if (ledger.take_report()) ++report_count;
  }
  EXPECT_EQ(report_count, 2);
}

TEST(CreditLedgerTest, ChargesPacketsAndSpeculativeBytes) {
  CreditLedger ledger;
  ledger.update_limit({2, 64 * kKiB}, /*has_output=*/true);
  ledger.record_call(8 * kKiB);
  ledger.record_send();
  EXPECT_EQ(ledger.take_report()->cost, kCallCostBytes + 8 * kKiB + kTransferCostBytes);
}

TEST(CreditLedgerTest, YieldingCallCostsAMultipleOfItsBytes) {
  CreditLedger ledger;
  ledger.record_yielding_call(kMiB);
  EXPECT_GT(ledger.take_report().value_or(CreditReport()).cost, 4 * kMiB);
}

}  // namespace
}  // namespace cellfs::sched
