#include "rpc/turn_scheduler.h"

#include <deque>

#include "support/testing.h"

namespace cellfs::rpc {
namespace {

constexpr Duration kTurnCost = 50us;

// Always ready, and never overdue.
struct BusyClient : TurnScheduler::Client {
  BusyClient(TurnScheduler& scheduler, double share, int& remaining_turn_count)
      : scheduler(scheduler), flow(share), remaining_turn_count(remaining_turn_count) {
    scheduler.schedule(flow, *this, TimePoint::max());
  }

  void run_turn(const Turn& /*turn*/) override {
    if (remaining_turn_count == 0) return;
    --remaining_turn_count;
    ++turn_count;
    scheduler.charge(flow, kTurnCost);
    scheduler.schedule(flow, *this, TimePoint::max());
  }

  TurnScheduler& scheduler;
  FairQueue::Flow flow;
  int& remaining_turn_count;
  int turn_count = 0;
};

TEST(TurnSchedulerTest, HandshakesGetAQuarterOfAThreadThatLightUsersFill) {
  EventLoop loop;
  TurnScheduler scheduler(loop);
  int remaining_turn_count = 1000;
  std::deque<BusyClient> users;
  for (int index = 0; index < 2000; ++index) users.emplace_back(scheduler, 0, remaining_turn_count);
  BusyClient handshakes(scheduler, 0.5, remaining_turn_count);
  scheduler.set_handshake_flow(handshakes.flow);
  while (scheduler.get_waiting_count() > 0) run_to_completion(loop, loop.sleep_for(1ms));
  EXPECT_NEAR(handshakes.turn_count, 250, 2);
}

}  // namespace
}  // namespace cellfs::rpc
