#include "base/poll_window.h"

#include "support/testing.h"

namespace cellfs {
namespace {

TEST(PollWindowTest, PollsUntilTheLatestEndTime) {
  PollWindow window;
  const TimePoint start_time = Clock::now() + 1h;  // So that no real delay suspends the polling.
  EXPECT_FALSE(window.continue_polling(start_time));
  window.extend_until(start_time + 2ms);
  window.extend_until(start_time + 1ms);
  EXPECT_TRUE(window.continue_polling(start_time + 1ms));
  EXPECT_FALSE(window.continue_polling(start_time + 2ms));
}

}  // namespace
}  // namespace cellfs
