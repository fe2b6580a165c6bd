#include <array>

#include "client/replica_choice.h"
#include "support/testing.h"

namespace cellfs::client {
namespace {

// A read that has gone to the first of two copies.
class HedgedReadTest : public testing::Test {
 protected:
  HedgedReadTest() {
    read_.add_copy(first_, /*is_last_resort=*/false);
    read_.add_copy(second_, /*is_last_resort=*/false);
    EXPECT_EQ(read_.start_attempt(now_), 0U);
  }

  void receive_bytes_slowly(Duration duration) {
    const TimePoint end_time = now_ + duration;
    for (Duration gap = 50ms; now_ < end_time; gap = std::min<Duration>(2 * gap, 500ms)) {
      now_ += gap;
      ASSERT_EQ(read_.start_attempt(now_), std::nullopt);
      first_.record_progress(now_);
    }
  }

  TimePoint now_{1h};
  HedgeBudget budget_;
  ServerHealth first_;
  ServerHealth second_;
  HedgedRead read_{budget_};
};

TEST_F(HedgedReadTest, SlowTransferLosesItsReadsToAFasterCopy) {
  HedgedRead other_read(budget_);
  other_read.add_copy(first_, /*is_last_resort=*/false);
  other_read.add_copy(second_, /*is_last_resort=*/false);
  ASSERT_EQ(other_read.start_attempt(now_), 0U);
  receive_bytes_slowly(3500ms);
  first_.record_progress(now_ += 500ms);
  EXPECT_EQ(read_.start_attempt(now_), 1U);
  EXPECT_EQ(other_read.start_attempt(now_), std::nullopt);  // One trial at a time.
  read_.finish_attempt(1, AttemptOutcome::kServed, now_ += 10ms);
  EXPECT_EQ(other_read.start_attempt(now_), 1U);
  EXPECT_FALSE(first_.is_healthy());
}

TEST_F(HedgedReadTest, ClientsOwnSlowLinkWastesOnlyOneTrial) {
  first_.record_progress(now_ += 4s);
  ASSERT_EQ(read_.start_attempt(now_), 1U);
  read_.finish_attempt(0, AttemptOutcome::kServed, now_ += 3s);
  read_.finish_attempt(1, AttemptOutcome::kServed, now_ += 3s);

  ServerHealth third;
  HedgedRead next_read(budget_);
  next_read.add_copy(third, /*is_last_resort=*/false);
  next_read.add_copy(second_, /*is_last_resort=*/false);
  ASSERT_EQ(next_read.start_attempt(now_), 0U);
  third.record_progress(now_ += 1min);
  EXPECT_EQ(next_read.start_attempt(now_), std::nullopt);
}

TEST_F(HedgedReadTest, ReadBehindEarlierRepliesOnALinkOfThreeMegabitsStartsNoTrial) {
  const TimePoint send_time = now_;
  for (int count = 0; count < 10; ++count) {
    receive_bytes_slowly(2500ms);
    first_.record_large_reply(send_time, 1 << 20);
  }
}

TEST_F(HedgedReadTest, ArrivingBytesPreventHedgesAndSuspicion) {
  budget_.next_trial_time = TimePoint::max();
  receive_bytes_slowly(60s);
  read_.finish_attempt(0, AttemptOutcome::kServed, now_);
  EXPECT_TRUE(first_.is_healthy());
}

TEST_F(HedgedReadTest, StalledTransferIsHedged) {
  budget_.next_trial_time = TimePoint::max();
  receive_bytes_slowly(60s);
  EXPECT_EQ(read_.start_attempt(now_ + kMaxTransferGap + kMaxHedgeDelay), 1U);
}

TEST_F(HedgedReadTest, ReplyThatIsOnlyAnnouncedIsHedgedWithinASecond) {
  first_.record_progress(now_);
  first_.record_large_reply(now_ - 5s);  // The previous reply was slow too.
  first_.record_progress(now_ + 20ms);
  EXPECT_EQ(read_.start_attempt(now_ + 700ms), 1U);
}

TEST_F(HedgedReadTest, CopyThatFreezesDuringATransferIsLeftForACongestedOne) {
  receive_bytes_slowly(3s);
  std::minstd_rand random(1);
  second_.load.record_report(now_, 100, random);
  second_.add_overdue_read();
  EXPECT_EQ(read_.start_attempt(now_ + 1300ms), 1U);
}

TEST_F(HedgedReadTest, RepliesToLaterReadsDoNotHideAStuckRead) {
  receive_bytes_slowly(2s);
  first_.record_large_reply(now_ - 1ms);
  EXPECT_EQ(read_.start_attempt(now_), 1U);
}

TEST_F(HedgedReadTest, ReadWithoutCreditTriesTheOtherCopyAndThenTakesTheFirstCredit) {
  read_.finish_attempt(0, AttemptOutcome::kNoCredit, now_);
  EXPECT_EQ(read_.start_attempt(now_), 1U);
  read_.finish_attempt(1, AttemptOutcome::kNoCredit, now_);
  EXPECT_EQ(read_.get_next_attempt_time(), TimePoint::max());
  EXPECT_TRUE(read_.has_remaining_copy());
  EXPECT_FALSE(first_.try_start_probe(now_ + 1min));
  EXPECT_TRUE(read_.finish_credit_wait(1, /*has_credit=*/true, now_));
  EXPECT_FALSE(read_.finish_credit_wait(0, /*has_credit=*/true, now_));
}

TEST_F(HedgedReadTest, ReadLeavesACongestedCopyForAnotherOnlyIfItIsSilent) {
  std::minstd_rand random(1);
  first_.load.record_report(now_, 100, random);
  second_.load.record_report(now_, 100, random);
  for (int second = 0; second < 8; ++second) {
    EXPECT_EQ(read_.start_attempt(now_ += 1s), std::nullopt);
    first_.record_activity(now_);
  }
  EXPECT_EQ(read_.start_attempt(now_ + kUnhealthyRerouteDelay), 1U);
}

TEST(ManyCopiesTest, BulkReadReachesTheLastOf29CopiesWithin10Seconds) {
  const TimePoint start_time{1h};
  HedgeBudget budget;
  std::array<ServerHealth, 29> servers;
  HedgedRead read(budget, /*is_bulk=*/true);
  for (ServerHealth& server : servers) {
    server.record_disconnect();
    read.add_copy(server, /*is_last_resort=*/false);
  }
  size_t attempt_count = 0;
  for (TimePoint now = start_time; now < start_time + 10s; now += 1ms)
    attempt_count += read.start_attempt(now).has_value() ? 1 : 0;
  EXPECT_EQ(attempt_count, servers.size());
}

TEST(CreditWaitTest, ReadJoinsTheTwoShortestQueues) {
  constexpr TimePoint kNow(1h);
  HedgeBudget budget;
  HedgedRead read(budget);
  std::array<ServerHealth, 4> servers;
  for (int wait_count = 9; ServerHealth & server : servers) {
    server.record_activity(kNow);
    server.add_credit_waits(--wait_count);
    read.add_copy(server, /*is_last_resort=*/false);
  }
  for (const size_t index : {3, 2}) {
    ASSERT_EQ(read.start_attempt(kNow), index);
    read.finish_attempt(index, AttemptOutcome::kNoCredit, kNow);
  }
  EXPECT_EQ(read.start_attempt(kNow), std::nullopt);
  EXPECT_EQ(read.start_attempt(kNow + kUnhealthyRerouteDelay), 1U);  // Both may be frozen.
}

class ConnectionChoiceTest : public testing::Test {
 protected:
  HedgedRead make_read() {
    HedgedRead read(budget_);
    for (ServerHealth& server : servers_) read.add_copy(server, /*is_last_resort=*/false);
    return read;
  }

  static constexpr TimePoint kNow{1h};
  HedgeBudget budget_;
  std::array<ServerHealth, 2> servers_;
};

TEST_F(ConnectionChoiceTest, OnlyAFrequentReaderConnectsToItsPreferredCopy) {
  servers_[0].record_disconnect();
  for (int count = 0; count < kReadsPerHandshake; ++count)
    ASSERT_EQ(make_read().start_attempt(kNow), 1U);
  EXPECT_EQ(make_read().start_attempt(kNow), 0U);
}

TEST_F(ConnectionChoiceTest, SlowReconnectStartsNoFurtherHandshakes) {
  servers_[0].record_disconnect(kNow + 1ms);
  servers_[1].record_disconnect(kNow);
  HedgedRead read = make_read();
  EXPECT_EQ(read.start_attempt(kNow), 1U);
  EXPECT_EQ(read.start_attempt(kNow + 2 * kRerouteDelay), std::nullopt);
  EXPECT_EQ(make_read().start_attempt(kNow + 2 * kRerouteDelay), 1U);
  EXPECT_EQ(read.start_attempt(kNow + kReconnectHedgeDelay), 0U);
}

TEST(ServerLoadTest, OccasionalReadersAvoidAServerThatWastedAReply) {
  constexpr TimePoint kNow(1h);
  std::minstd_rand random(1);
  const auto count_avoiding_readers = [&](Duration read_interval) {
    std::array<ServerLoad, 100> loads;
    return std::ranges::count_if(loads, [&](ServerLoad& load) {
      load.record_report(kNow - read_interval, 0, random);
      load.record_report(kNow, 0, random);
      load.record_wasted_reply(kNow, random);
      return load.get_sampled_load(kNow + 20s) > 0;
    });
  };
  EXPECT_GT(count_avoiding_readers(20s), 75);
  EXPECT_EQ(count_avoiding_readers(20ms), 0);
}

TEST(LinkLatencyTest, OneSlowServerIsNotASlowLink) {
  LinkLatency link;
  link.record_read(1, 200ms);
  link.record_read(1, 200ms);
  EXPECT_EQ(link.get_latency(), 0ms);
  link.record_read(2, 250ms);
  EXPECT_EQ(link.get_latency(), 200ms);
  link.record_read(2, 1ms);
  EXPECT_EQ(link.get_latency(), 1ms);
}

}  // namespace
}  // namespace cellfs::client
