#include "rpc/server/admission.h"

#include "support/testing.h"

namespace cellfs::rpc {
namespace {

TEST(AdmissionTest, ConnectionsLeaveDescriptorsForEachPartition) {
  EXPECT_EQ(compute_connection_limit(20'000, 1), 19'088);
  EXPECT_EQ(compute_connection_limit(20'000, 12), 13'456);
  EXPECT_EQ(compute_connection_limit(600, 1), 300);
}

TEST(AdmissionTest, GreedyUsersLeaveMemoryForASmallCall) {
  MemoryBudget budget(100 * kMiB);
  for (int user = 0; user < 1000; ++user) {
    for (int64_t bytes = kMiB; budget.can_admit(bytes, pb::CALL_CLASS_USER); bytes += kMiB) {
      budget.add_usage(kMiB);
    }
    if (user == 0) EXPECT_EQ(budget.get_used_bytes(), 33 * kMiB);
  }
  EXPECT_TRUE(budget.can_admit(64 * kKiB, pb::CALL_CLASS_USER));
}

int count_admissions(ConnectionThrottle& throttle, Digest token, TimePoint now) {
  int count = 0;
  for (int index = 0; index < 100; ++index)
    count += throttle.try_admit_connection(token, now) ? 1 : 0;
  return count;
}

TEST(AdmissionTest, OnlyRecentlyRefusedTokensConnectSlowly) {
  const TimePoint now(1h);
  ConnectionThrottle throttle;
  throttle.record_refusal(Digest{1}, now);
  EXPECT_EQ(count_admissions(throttle, Digest{1}, now), 2);
  EXPECT_EQ(count_admissions(throttle, Digest{2}, now), 100);
  EXPECT_EQ(count_admissions(throttle, Digest{1}, now + 1s), 1);
  EXPECT_EQ(count_admissions(throttle, Digest{1}, now + sched::kThrottleDuration), 100);
}

TEST(AdmissionTest, ThrottledTokenReplacesItsConnectionsDuringAStorm) {
  const TimePoint now(1h);
  ConnectionThrottle throttle;
  throttle.record_refusal(Digest{1}, now);
  throttle.record_refusal(Digest{2}, now);
  count_admissions(throttle, Digest{1}, now);
  EXPECT_EQ(count_admissions(throttle, Digest{2}, now), 1);
  for (int index = 0; index < 3; ++index) throttle.record_close(Digest{2});
  throttle.record_refusal(Digest{2}, now);
  EXPECT_EQ(count_admissions(throttle, Digest{2}, now), 3);
  throttle.record_refusal(Digest{3}, now);
  throttle.record_close(Digest{3}, /*has_kept_to_credit=*/false);
  EXPECT_EQ(count_admissions(throttle, Digest{3}, now), 0);
}

TEST(AdmissionTest, CapEnforcesTheStricterRate) {
  for (const auto [call_bytes, expected_count] : {std::pair(10, 1000), std::pair(10'000, 100)}) {
    RateCap cap(100, 100'000);
    int admitted_count = 0;
    for (TimePoint now(1s); now < TimePoint(11s); now += 1ms) {
      if (cap.try_admit_call(now) > 0s) continue;
      cap.consume_bytes(call_bytes, now);
      ++admitted_count;
    }
    EXPECT_NEAR(admitted_count, expected_count, 0.02 * expected_count);
  }
}

}  // namespace
}  // namespace cellfs::rpc
