#include "rpc/fair_queue.h"

#include <deque>

#include "support/testing.h"

namespace cellfs::rpc {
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
      queue_.charge(source.flow, source.cost);
      queue_.push(source.flow, source, TimePoint::max());
    }
  }

  std::deque<Source> sources_;
  FairQueue queue_{2ms};
};

TEST_F(FairQueueTest, SharesByCostRatherThanByCount) {
  const Source& cheap = add_source(10us);
  add_source(1ms);
  serve_for(1s);
  EXPECT_NEAR(to_seconds(cheap.service_time), 0.5, 0.005);
}

TEST_F(FairQueueTest, FixedShareDoesNotDependOnTheNumberOfUsers) {
  Source& maintenance = add_source(100us, kMaintenanceShare);
  for (const size_t user_count : {1, 500}) {
    while (sources_.size() <= user_count) add_source(100us);
    serve_for(2s);
    maintenance.service_time = 0s;
    serve_for(1s);
    EXPECT_NEAR(to_seconds(maintenance.service_time), kMaintenanceShare, 0.01) << user_count;
  }
}

TEST_F(FairQueueTest, OldEntryPrecedesNewOneOnlyIfTheirFlowsAreSimilar) {
  for (const auto& [cost, is_old_expected] : {std::pair(100us, true), std::pair(2500us, false)}) {
    Source old_source(cost, 0);
    Source new_source(cost, 0);
    FairQueue queue(2ms);
    queue.charge(old_source.flow, cost);
    queue.push(old_source.flow, old_source, TimePoint(40ms));
    queue.push(new_source.flow, new_source, TimePoint(50ms));
    EXPECT_EQ(&queue.pop_next(), is_old_expected ? &old_source : &new_source);
  }
}

TEST_F(FairQueueTest, SimilarFlowsKeepTheirOrderBehindAHeavyOne) {
  FairQueue queue(2ms);
  TimePoint expiry_time(40ms);
  for (const Duration cost : {10'000us, 500us, 0us}) {
    Source& source = sources_.emplace_back(cost, 0);
    queue.charge(source.flow, cost);
    queue.push(source.flow, source, expiry_time += 3ms);
  }
  EXPECT_EQ(&queue.pop_next(), &*std::next(sources_.begin()));
}

TEST_F(FairQueueTest, FlowFarBelowTheTypicalCostOvertakesOlderEntries) {
  FairQueue queue(2ms);
  for (int index = 0; index < 200; ++index) {
    Source& source = sources_.emplace_back(1ms, 0);
    queue.charge(source.flow, source.cost);
    queue.push(source.flow, source, TimePoint(40ms));
  }
  Source& light = sources_.emplace_back(200us, 0);
  queue.charge(light.flow, light.cost);
  queue.push(light.flow, light, TimePoint(60ms));
  EXPECT_EQ(&queue.pop_next(), &light);
}

TEST_F(FairQueueTest, LightFlowPrecedesEveryBackloggedFlow) {
  for (int index = 0; index < 200; ++index) add_source(100us);
  serve_for(1s);
  Source light(30us, 0);
  for (int index = 0; index < 100; ++index) {
    queue_.push(light.flow, light, TimePoint::max());
    EXPECT_EQ(&queue_.pop_next(), &light);
    queue_.remove(light);
    queue_.charge(light.flow, light.cost);
    serve_for(10ms);
  }
}

TEST_F(FairQueueTest, LightFlowPrecedesHeavyFlowsAfterAnIdleMoment) {
  for (int index = 0; index < 200; ++index) add_source(100us);
  serve_for(1s);
  for (Source& source : sources_) queue_.set_suspended(source.flow, true);
  add_source(1ms);
  serve_for(10ms);
  for (Source& source : sources_) queue_.set_suspended(source.flow, false);
  const Source& light = add_source(30us);
  EXPECT_EQ(&queue_.pop_next(), &light);
}

TEST_F(FairQueueTest, FlowUnderItsShareIsLightHoweverFewFlowsThereAre) {
  const Source& heavy = add_source(100us);
  FairQueue::Flow moderate;
  for (int index = 0; index < 1000; ++index) {
    queue_.charge(moderate, 100us);
    serve_for(1ms);
  }
  EXPECT_TRUE(queue_.is_light(moderate));
  EXPECT_FALSE(queue_.is_light(heavy.flow));
}

TEST_F(FairQueueTest, SteadyFlowKeepsItsPrecedenceWhenAnOverloadStarts) {
  Source steady(30us, 0);
  for (int index = 0; index < 1000; ++index) {
    queue_.push(steady.flow, steady, TimePoint::max());
    queue_.pop_next();
    queue_.charge(steady.flow, steady.cost);
    queue_.record_idle_time(100ms);
  }
  for (int index = 0; index < 200; ++index) add_source(100us);
  serve_for(40ms);
  queue_.push(steady.flow, steady, TimePoint::max());
  EXPECT_EQ(&queue_.peek_next(), &steady);
  queue_.remove(steady);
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
}  // namespace cellfs::rpc
