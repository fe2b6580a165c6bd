#include "sched/fair_queue.h"

#include <deque>

#include "support/testing.h"

namespace cellfs::sched {
namespace {

// A flow that always has one entry waiting.
struct Source : FairQueue::Entry {
  Source(Duration cost, double share) : flow(share), cost(cost) {}

  FairQueue::Flow flow;
  Duration cost;
  Duration service_time{0};
};

class FairQueueTest : public ::testing::Test {
 protected:
  Source& add_source(Duration cost, double share = 0) {
    Source& source = sources_.emplace_back(cost, share);
    queue_.push(source.flow, source, TimePoint::max());
    return source;
  }

  void serve_for(Duration duration) {
    while (duration > 0s) {
      auto& source = static_cast<Source&>(queue_.pop_next());
      source.service_time += source.cost;
      duration -= source.cost;
      queue_.charge(source.flow, source.cost.count());
      queue_.push(source.flow, source, TimePoint::max());
    }
  }

  std::deque<Source> sources_;
  FairQueue queue_{Duration(2ms).count()};
};

TEST_F(FairQueueTest, SharesByCostRatherThanByCount) {
  const Source& cheap = add_source(10us);
  add_source(1ms);
  serve_for(1s);
  EXPECT_NEAR(to_seconds(cheap.service_time), 0.5, 0.005);
}

TEST_F(FairQueueTest, OneExpensiveCallDoesNotStarveItsFlow) {
  Source& source = add_source(100us);
  add_source(100us);
  queue_.charge(source.flow, Duration(10s).count());
  serve_for(100ms);
  EXPECT_GT(source.service_time, 30ms);
}

TEST_F(FairQueueTest, MinimumShareDoesNotDependOnTheNumberOfUsers) {
  Source& maintenance = add_source(100us, 0.1);
  for (const size_t user_count : {20, 500}) {
    while (sources_.size() <= user_count) add_source(100us);
    serve_for(2s);
    maintenance.service_time = 0s;
    serve_for(1s);
    EXPECT_NEAR(to_seconds(maintenance.service_time), 0.1, 0.01) << user_count;
  }
}

TEST_F(FairQueueTest, FlowsWithinTheirBurstAreServedInArrivalOrder) {
  for (const Duration cost : {10'000us, 500us, 0us}) {
    Source& source = sources_.emplace_back(cost, 0);
    queue_.charge(source.flow, source.cost.count());
    queue_.push(source.flow, source);
  }
  for (const size_t index : {1, 2, 0}) EXPECT_EQ(&queue_.pop_next(), &sources_[index]);
}

TEST_F(FairQueueTest, LightFlowPrecedesEveryBackloggedFlow) {
  for (int index = 0; index < 200; ++index) add_source(100us);
  serve_for(1s);
  Source light(30us, 0);
  for (int index = 0; index < 100; ++index) {
    queue_.push(light.flow, light, TimePoint::max());
    EXPECT_EQ(&queue_.pop_next(), &light);
    queue_.remove(light);
    queue_.charge(light.flow, light.cost.count());
    serve_for(10ms);
  }
}

TEST_F(FairQueueTest, FlowUnderItsShareIsLightHoweverFewFlowsThereAre) {
  const Source& heavy = add_source(100us);
  FairQueue::Flow moderate;
  for (int index = 0; index < 1000; ++index) {
    queue_.charge(moderate, Duration(100us).count());
    serve_for(1ms);
  }
  EXPECT_TRUE(queue_.is_light(moderate));
  EXPECT_FALSE(queue_.is_light(heavy.flow));
}

TEST_F(FairQueueTest, UseOfAQuietResourceLeavesNoDebt) {
  FairQueue::Flow steady;
  for (int index = 0; index < 1000; ++index) {
    queue_.charge(steady, 30'000);
    queue_.record_idle_capacity(100'000);
  }
  EXPECT_TRUE(queue_.is_light(steady));
}

TEST_F(FairQueueTest, IdleTimeEarnsOnlyOneBurst) {
  add_source(100us);
  serve_for(1s);
  const Source& newcomer = add_source(100us);
  serve_for(100ms);
  EXPECT_NEAR(to_seconds(newcomer.service_time), 0.051, 0.0005);
}

TEST_F(FairQueueTest, EntriesExpireInOrderOfTime) {
  FairQueue::Flow flow;
  FairQueue::Entry early;
  FairQueue::Entry late;
  queue_.push(flow, late, TimePoint(2s));
  queue_.push(flow, early, TimePoint(1s));
  EXPECT_EQ(queue_.pop_expired(TimePoint(999ms)), nullptr);
  EXPECT_EQ(queue_.pop_expired(TimePoint(3s)), &early);
  EXPECT_EQ(queue_.pop_expired(TimePoint(3s)), &late);
  EXPECT_TRUE(queue_.is_empty());
}

}  // namespace
}  // namespace cellfs::sched
