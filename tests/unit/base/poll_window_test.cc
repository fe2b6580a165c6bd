#include "base/poll_window.h"

#include "support/testing.h"

namespace cellfs {
namespace {

Duration measure_idle_time(Duration poll_interval) {
  PollWindow window;
  const TimePoint start_time = Clock::now() + 1h;  // So that no real delay suspends the polling.
  window.extend_until(start_time + 1h);
  const Duration previous_total = PollWindow::get_total_idle_time();
  for (int index = 0; index <= 1000; ++index) {
    EXPECT_TRUE(window.continue_polling(start_time + index * poll_interval));
  }
  return PollWindow::get_total_idle_time() - previous_total;
}

TEST(PollWindowTest, CountsConsecutivePollsAsIdleTime) { EXPECT_EQ(measure_idle_time(2us), 2ms); }

TEST(PollWindowTest, DoesNotCountWorkBetweenPolls) { EXPECT_EQ(measure_idle_time(10us), 0ms); }

}  // namespace
}  // namespace cellfs
