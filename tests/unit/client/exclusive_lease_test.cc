#include "client/exclusive_lease.h"

#include <gtest/gtest.h>

namespace cellfs::client {
namespace {

using Action = ExclusiveLease::Action;

class LockDelegationTest : public testing::Test {
 protected:
  LockDelegationTest() { EXPECT_FALSE(lease_.request_delegation(now_)); }

  void obtain_delegation() {
    ASSERT_TRUE(lease_.request_delegation(now_));
    lease_.handle_delegation_reply(true, now_);
    ASSERT_TRUE(lease_.grants_locks());
  }

  void run_action(Action action) {
    ASSERT_EQ(lease_.take_action(now_), action);
    lease_.finish_action(action);
  }

  ExclusiveLease lease_;
  TimePoint now_{1h};
};

TEST_F(LockDelegationTest, IsNotRequestedSoonAfterARecall) {
  obtain_delegation();
  lease_.handle_recall(false);
  run_action(Action::kRelease);
  now_ += ExclusiveLease::kRecallBackoff;
  EXPECT_FALSE(lease_.request_delegation(now_ - 1ms));
  obtain_delegation();
}

TEST_F(LockDelegationTest, IsReturnedWhenUnusedAndRequestedWithTheNextLock) {
  obtain_delegation();
  lease_.record_local_lock(now_ + 1s);
  const TimePoint wake_time = lease_.get_wake_time(TimePoint::max());
  EXPECT_EQ(wake_time, now_ + 1s + ExclusiveLease::kMaxIdleDuration);
  lease_.advance_time(now_ = wake_time, TimePoint::max());
  run_action(Action::kRelease);
  obtain_delegation();
}

TEST_F(LockDelegationTest, OutlastsAFailedAcquisitionWithItsRecall) {
  obtain_delegation();
  lease_.request_acquisition();
  lease_.handle_recall(false);
  run_action(Action::kAcquire);
  EXPECT_TRUE(lease_.is_delegated());
  run_action(Action::kRelease);
  EXPECT_FALSE(lease_.has_tenure());
}

TEST_F(LockDelegationTest, TheReleaseOfPagesWaitsForItsGrant) {
  lease_.request_acquisition();
  ASSERT_EQ(lease_.take_action(now_), Action::kAcquire);
  lease_.handle_grant(1, now_);
  ASSERT_TRUE(lease_.request_delegation(now_));
  lease_.handle_recall(false);
  run_action(Action::kPurge);
  run_action(Action::kFlushVolume);
  EXPECT_EQ(lease_.take_action(now_), std::nullopt);
  lease_.handle_delegation_reply(true, now_);
  EXPECT_EQ(lease_.take_action(now_), Action::kRelease);
  EXPECT_TRUE(lease_.is_delegated());
  EXPECT_FALSE(lease_.grants_locks());
}

}  // namespace
}  // namespace cellfs::client
