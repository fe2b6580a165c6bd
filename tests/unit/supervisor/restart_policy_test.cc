#include "supervisor/restart_policy.h"

#include "support/testing.h"

namespace cellfs::supervisor {
namespace {

using enum RestartPolicy::Action;

class RestartPolicyTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(policy_.take_action(now_), kStart);
    policy_.record_answer(0s, now_);
  }

  RestartPolicy policy_{{}, /*is_marked_down=*/false};
  TimePoint now_{1h};
};

TEST_F(RestartPolicyTest, DoublesTheBackoffUntilTheServerIsStable) {
  EXPECT_FALSE(policy_.record_exit(now_));
  EXPECT_EQ(policy_.take_action(now_), kStart);
  for (const Duration backoff : {100ms, 200ms, 400ms}) {
    policy_.record_exit(now_);
    EXPECT_EQ(policy_.take_action(now_ + backoff - 1ms), kNone);
    EXPECT_EQ(policy_.take_action(now_ += backoff), kStart);
  }
  policy_.record_exit(now_ += 1min);
  EXPECT_EQ(policy_.take_action(now_), kStart);
}

TEST_F(RestartPolicyTest, NeverKillsAServerWhoseLoopsRun) {
  for (int second = 0; second < 1000; ++second) {
    policy_.record_answer(300ms, now_ += 1s);
    ASSERT_EQ(policy_.take_action(now_), kNone);
    ASSERT_EQ(policy_.get_state(now_), pb::PROCESS_STATE_RUNNING);
  }
}

TEST_F(RestartPolicyTest, ReportsStalledLoopsAtOnceAndKillsAfterTheTimeout) {
  policy_.record_answer(3s, now_ + 3s);
  EXPECT_EQ(policy_.get_state(now_ + 3s), pb::PROCESS_STATE_FROZEN);
  EXPECT_EQ(policy_.take_action(now_ + 119s), kNone);
  EXPECT_EQ(policy_.take_action(now_ + 120s), kKill);
}

TEST(RestartPolicy, LongFrozenTimeoutKillsNoStartingServer) {
  RestartPolicy policy({.frozen_timeout = std::chrono::days(3650)}, /*is_marked_down=*/false);
  ASSERT_EQ(policy.take_action(TimePoint(1h)), kStart);
  EXPECT_EQ(policy.take_action(TimePoint(2h)), kNone);
}

TEST_F(RestartPolicyTest, StopBecomesAKillAndTheServerStaysDown) {
  policy_.request_action(pb::SERVER_ACTION_STOP, /*is_forced=*/false, now_);
  EXPECT_EQ(policy_.take_action(now_), kTerminate);
  EXPECT_EQ(policy_.take_action(now_ + 9s), kNone);
  EXPECT_EQ(policy_.take_action(now_ + 10s), kKill);
  EXPECT_TRUE(policy_.record_exit(now_ + 10s));
  EXPECT_EQ(policy_.take_action(now_ + 1h), kNone);
}

}  // namespace
}  // namespace cellfs::supervisor
