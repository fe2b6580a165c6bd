#include "rpc/server/turn_scheduler.h"

#include <deque>
#include <thread>
#include <vector>

#include "support/testing.h"

namespace cellfs::rpc {
namespace {

class TurnSchedulerTest : public ::testing::Test {
 protected:
  struct Client : TurnScheduler::Client {
    explicit Client(TurnSchedulerTest& test) : test(test) {}
    void run_turn(const Turn& turn) override {
      test.turns_.push_back(turn);
      test.events_ += 't';
      test.scheduler_.schedule_flush(*this);
      std::this_thread::sleep_for(turn.is_shedding ? test.shedding_duration_ : test.fair_duration_);
      if (test.scheduler_.get_waiting_count() == 0) test.loop_.stop();
    }
    void flush_output() override { test.events_ += 'f'; }

    TurnSchedulerTest& test;
  };

  void schedule_turn(TimePoint expiry_time = TimePoint::max()) {
    scheduler_.schedule(flow_, clients_.emplace_back(*this), expiry_time);
  }

  EventLoop loop_;
  std::deque<Client> clients_;
  TurnScheduler::Flow flow_;
  TurnScheduler scheduler_{loop_};
  std::vector<Turn> turns_;
  std::string events_;  // 't' for a turn, and 'f' for a flush.
  Duration fair_duration_{0};
  Duration shedding_duration_{0};
};

TEST_F(TurnSchedulerTest, LongSheddingTurnsAlternateWithFairTurns) {
  shedding_duration_ = 1ms;
  schedule_turn();
  for (int count = 0; count < 10; ++count) schedule_turn(Clock::now() - 1s);
  loop_.run();
  EXPECT_TRUE(turns_.at(0).is_shedding);
  EXPECT_FALSE(turns_.at(1).is_shedding);
}

TEST_F(TurnSchedulerTest, ManyShortSheddingTurnsFollowOneLongFairTurn) {
  fair_duration_ = 300ms;
  schedule_turn();
  schedule_turn();
  for (int count = 0; count < 4; ++count) schedule_turn(Clock::now() - 1s);
  loop_.run();
  EXPECT_EQ(std::ranges::count(turns_, true, &Turn::is_shedding), 4);
}

TEST_F(TurnSchedulerTest, PendingOutputPrecedesAHeavyTurn) {
  scheduler_.mark_heavy(flow_);
  schedule_turn();
  scheduler_.schedule_flush(clients_.emplace_back(*this));
  loop_.run();
  EXPECT_EQ(events_, "ftf");
}

TEST_F(TurnSchedulerTest, IdleTimeRepaysDebt) {
  schedule_turn();
  loop_.run();
  scheduler_.charge(flow_, sched::kLoopBurst);
  EXPECT_FALSE(scheduler_.is_light(flow_));
  std::this_thread::sleep_for(sched::kLoopBurst);
  schedule_turn();
  loop_.run();
  EXPECT_TRUE(scheduler_.is_light(flow_));
}

}  // namespace
}  // namespace cellfs::rpc
