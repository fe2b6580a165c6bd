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
      if (test.scheduler_.get_waiting_count() == 0) test.loop_.stop();
    }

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
};

TEST_F(TurnSchedulerTest, SheddingDisplacesAtMostEveryOtherTurn) {
  schedule_turn();
  for (int count = 0; count < 10; ++count) schedule_turn(Clock::now() - 1s);
  loop_.run();
  EXPECT_TRUE(turns_.at(0).is_shedding);
  EXPECT_FALSE(turns_.at(1).is_shedding);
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
