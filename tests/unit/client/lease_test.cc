#include "client/lease.h"

#include "support/testing.h"

namespace cellfs::client {
namespace {

constexpr TimePoint kSendTime(100s);

pb::LeaseState make_grant(uint64_t invalidation_sequence) {
  pb::LeaseState state;
  state.set_invalidation_sequence(invalidation_sequence);
  state.set_lease_ms(5000);
  return state;
}

TEST(LeaseTest, RunsFromTheSendTimeAndNeverShrinks) {
  Lease lease;
  lease.apply_grant(make_grant(0), kSendTime);
  lease.apply_grant(make_grant(0), kSendTime - 3s);
  EXPECT_GT(lease.get_expiry(), kSendTime + 4s);
  EXPECT_LT(lease.get_expiry(), kSendTime + 5s);
}

TEST(LeaseTest, ConfirmsAndRenewsOnlyAfterEveryEarlierInvalidationIsApplied) {
  Lease lease;
  lease.observe_epoch(7);
  ASSERT_TRUE(lease.start_invalidation(1));
  ASSERT_TRUE(lease.start_invalidation(2));
  lease.finish_invalidation(7, 2);
  lease.apply_grant(make_grant(2), kSendTime);
  EXPECT_LT(lease.get_expiry(), kSendTime);
  EXPECT_FALSE(lease.needs_synchronization());

  lease.finish_invalidation(7, 1);
  EXPECT_TRUE(lease.needs_synchronization());
  EXPECT_EQ(lease.make_renewal().confirmed_sequence(), 2U);
  lease.record_renewal(lease.make_renewal());
  EXPECT_FALSE(lease.needs_synchronization());
}

TEST(LeaseTest, ReportsADeferredInvalidationAsConfirmedAndLaterAsCompleted) {
  Lease lease;
  lease.observe_epoch(7);
  for (const uint64_t sequence : {1, 2, 3}) ASSERT_TRUE(lease.start_invalidation(sequence));
  lease.finish_invalidation(7, 1);
  lease.defer_invalidation(7, 2);
  lease.finish_invalidation(7, 3);
  EXPECT_EQ(lease.make_renewal().confirmed_sequence(), 3U);
  EXPECT_EQ(lease.make_renewal().completed_sequence(), 1U);
  lease.record_renewal(lease.make_renewal());
  EXPECT_FALSE(lease.needs_synchronization());

  lease.finish_invalidation(7, 2);
  EXPECT_TRUE(lease.needs_synchronization());
  EXPECT_FALSE(lease.make_renewal().has_completed_sequence());
  lease.record_renewal(lease.make_renewal());
  EXPECT_FALSE(lease.needs_synchronization());
}

TEST(LeaseTest, IgnoresDuplicatesAndCollectsGaps) {
  Lease lease;
  ASSERT_TRUE(lease.start_invalidation(1));
  EXPECT_FALSE(lease.start_invalidation(1));
  EXPECT_FALSE(lease.start_invalidation(3));
  EXPECT_TRUE(lease.needs_synchronization());
}

TEST(LeaseTest, AcceptsALowerEpochOnlyOnANewConnection) {
  Lease lease;
  EXPECT_EQ(lease.observe_epoch(7), Lease::EpochOrder::kCurrent);
  lease.apply_grant(make_grant(0), kSendTime);
  EXPECT_EQ(lease.observe_epoch(6), Lease::EpochOrder::kObsolete);
  lease.record_disconnect();
  EXPECT_EQ(lease.observe_epoch(6), Lease::EpochOrder::kChanged);
  EXPECT_LT(lease.get_expiry(), kSendTime);
}

TEST(LeaseTest, IgnoresGrantsToCallsSentBeforeASurrender) {
  Lease lease;
  lease.surrender(kSendTime + 1ms);
  lease.apply_grant(make_grant(0), kSendTime);
  EXPECT_LT(lease.get_expiry(), kSendTime);
}

}  // namespace
}  // namespace cellfs::client
