#include "rpc/wait_clock.h"

#include "support/testing.h"

namespace cellfs::rpc {
namespace {

constexpr TimePoint kStart(1h);

TEST(WaitClockTest, NewInputStartsAtZeroAfterEverythingWasReceived) {
  WaitClock clock;
  EXPECT_EQ(clock.update_work({.can_receive = true}, kStart), kStart);
  EXPECT_EQ(clock.record_receive(false, kStart + 30ms), 30ms);
  EXPECT_EQ(clock.update_work({.can_receive = true, .can_process = true}, kStart + 35ms), kStart);
  EXPECT_EQ(clock.get_arrival_time(kStart + 40ms), kStart);
  EXPECT_EQ(clock.update_work({.can_receive = true}, kStart + 40ms), kStart + 35ms);
}

TEST(WaitClockTest, BacklogKeepsItsAgeWhileTheSocketIsEmpty) {
  WaitClock clock;
  clock.update_work({.can_receive = true}, kStart);
  clock.record_receive(true, kStart + 30ms);
  EXPECT_EQ(clock.update_work({}, kStart + 30ms), std::nullopt);
  clock.update_work({.can_receive = true}, kStart + 1s);
  EXPECT_EQ(clock.record_receive(true, kStart + 1s), 30ms - WaitClock::kTimePerTransfer);
}

TEST(WaitClockTest, StreamThatIsServedPromptlyNeverAges) {
  WaitClock clock;
  for (TimePoint now = kStart; now < kStart + 1s; now += 200us) {
    ASSERT_EQ(clock.update_work({.can_receive = true, .can_send = true}, now), now);
    clock.record_receive(true, now + 200us);
    clock.record_send(true, now + 200us);
  }
}

TEST(WaitClockTest, OutputAgesOverItsTransfersExceptWhileItWaitsForTheClient) {
  WaitClock clock;
  clock.update_work({.can_send = true}, kStart);
  clock.record_send(true, kStart + 20ms);
  EXPECT_EQ(clock.update_work({.can_send = true}, kStart + 20ms),
            kStart + WaitClock::kTimePerTransfer);
  clock.update_work({}, kStart + 30ms);
  EXPECT_EQ(clock.update_work({.can_send = true}, kStart + 1030ms),
            kStart + 1s + WaitClock::kTimePerTransfer);
}

TEST(WaitClockTest, ReplyIsAsOldAsItsCallAndLeavesNewInputYoung) {
  WaitClock clock;
  clock.record_reply(kStart, kStart + 50ms);
  clock.record_reply(kStart + 10ms, kStart + 50ms);
  EXPECT_EQ(clock.update_work({.can_receive = true, .can_send = true}, kStart + 50ms), kStart);
  EXPECT_EQ(clock.get_input_age(false, kStart + 51ms), 1ms);
}

}  // namespace
}  // namespace cellfs::rpc
