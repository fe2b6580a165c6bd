#include "sched/cpu_gate.h"

#include "support/testing.h"

namespace cellfs::sched {
namespace {

class CpuGateTest : public ::testing::Test {
 protected:
  // Always has demand.
  struct User : FairQueue::Entry {
    CpuGate::UserFlow flow;
    int loop_count = 1;  // It uses each of them equally.
    Duration admitted_time{0};
  };

  void add_user(User& user) { gate_.get_queue().push(user.flow, user); }

  void TearDown() override {
    for (User& user : users_) gate_.get_queue().remove(user);
  }

  // Returns the fraction of the time that was admitted.
  double run_for(Duration duration, std::optional<Duration> light_wait = std::nullopt) {
    Duration admitted_time{0};
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      if (light_wait) gate_.record_light_wait(*light_wait, now_);
      while (const auto admission = gate_.pop_admission(now_)) {
        auto& user = static_cast<User&>(admission->entry);
        gate_.charge_admission(*admission, kSliceDuration, now_);
        admitted_time += kSliceDuration;
        user.admitted_time += kSliceDuration;
        gate_.record_usage(user.flow, user.loop_count * user.admitted_time);
        add_user(user);
      }
    }
    return to_seconds(admitted_time) / to_seconds(duration);
  }

  std::array<User, 2> users_;
  CpuGate gate_;
  TimePoint now_{1h};
};

TEST_F(CpuGateTest, LightUserWaitsOnlyForTheBacklogOfLightUsers) {
  auto& [heavy_user, light_user] = users_;
  add_user(heavy_user);
  run_for(10ms);
  gate_.add_backlog(50ms, /*is_light=*/false);
  EXPECT_EQ(run_for(10ms), 0);

  gate_.add_backlog(kLoopBurst, /*is_light=*/true);
  add_user(light_user);
  EXPECT_EQ(run_for(10ms), 0);
  gate_.add_backlog(-kLoopBurst, /*is_light=*/true);
  const auto admission = gate_.pop_admission(now_);
  EXPECT_EQ(admission ? &admission->entry : nullptr, &light_user);
}

TEST_F(CpuGateTest, UserWhoHasUsedLessPassesFirstAlthoughBothHaveSavings) {
  auto& [earlier_user, later_user] = users_;
  // Both are light after the first usage, and neither is after the second.
  for (const Duration usage : {kLoopBurst / 8, 3 * kLoopBurst / 4}) {
    gate_.record_usage(earlier_user.flow, usage + kTurnDuration);
    gate_.record_usage(later_user.flow, usage);
    for (User& user : users_) add_user(user);
    for (const User* expected_user : {&later_user, &earlier_user}) {
      const auto admission = gate_.pop_admission(now_);
      EXPECT_EQ(admission ? &admission->entry : nullptr, expected_user);
    }
  }
}

TEST_F(CpuGateTest, HeavyUserLeavesIdleTimeOnlyWhileLightCallsAreLate) {
  add_user(users_[0]);
  EXPECT_NEAR(run_for(1s, kTargetLoopDelay), 1, 0.01);
  run_for(400ms, 2 * kTargetLoopDelay);
  EXPECT_NEAR(run_for(1s, 2 * kTargetLoopDelay), kMinHeavyLoopShare, 0.01);
  run_for(500ms);
  EXPECT_NEAR(run_for(1s), 1, 0.01);
}

TEST_F(CpuGateTest, UserWhoUsesFourLoopsHasAQuarterOfAShareOnEach) {
  users_[1].loop_count = 4;
  for (User& user : users_) add_user(user);
  run_for(1s);
  EXPECT_NEAR(to_seconds(users_[0].admitted_time) / to_seconds(users_[1].admitted_time), 4, 0.1);
}

TEST_F(CpuGateTest, SteadyUserOfAnIdleLoopIsLightWhenAnotherBeginsToWait) {
  auto& [steady_user, other_user] = users_;
  for (int count = 0; count < 100; ++count, now_ += 20ms) {
    EXPECT_FALSE(gate_.pop_admission(now_));
    add_user(steady_user);
    if (const auto admission = gate_.pop_admission(now_))
      gate_.charge_admission(*admission, kTurnDuration, now_);
  }
  add_user(other_user);
  EXPECT_FALSE(gate_.is_over_share(steady_user.flow));
}

TEST_F(CpuGateTest, SpeculativeCallsUseUpAShareOnlyWhileAnotherUserWaits) {
  auto& [waiting_user, speculative_user] = users_;
  gate_.record_usage(speculative_user.flow, kLoopBurst);
  EXPECT_FALSE(gate_.is_over_share(speculative_user.flow));
  add_user(waiting_user);
  EXPECT_TRUE(gate_.is_over_share(speculative_user.flow));
  run_for(10ms);
  EXPECT_FALSE(gate_.is_over_share(speculative_user.flow));
}

}  // namespace
}  // namespace cellfs::sched
