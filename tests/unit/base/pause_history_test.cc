#include "base/pause_history.h"

#include <gtest/gtest.h>

namespace cellfs {
namespace {

constexpr Duration kTimeout = 20s;

class PauseHistoryTest : public testing::Test {
 protected:
  void run_for(Duration duration) {
    history_.record_tick(now_);
    for (const TimePoint end = now_ + duration; now_ < end;) history_.record_tick(now_ += 250ms);
  }

  bool has_expired(TimePoint start) const {
    return history_.subtract_pauses(now_, kTimeout) >= start + kTimeout;
  }

  PauseHistory history_;
  TimePoint now_{1h};
};

TEST_F(PauseHistoryTest, TimeoutCountsOnlyTheTimeBetweenPauses) {
  const TimePoint start = now_;
  run_for(5s);
  now_ += 1h;
  EXPECT_FALSE(has_expired(start));  // Before the first tick after the pause.
  run_for(5s);
  const TimePoint later_start = now_;
  now_ += 30s;
  run_for(9s);
  EXPECT_FALSE(has_expired(start));
  run_for(1s);
  EXPECT_TRUE(has_expired(start));
  run_for(9s);
  EXPECT_FALSE(has_expired(later_start));
  run_for(1s);
  EXPECT_TRUE(has_expired(later_start));
  EXPECT_EQ(history_.subtract_pauses(now_, kTimeout), now_);
}

TEST_F(PauseHistoryTest, TimeFromBeforeAPauseIsUnchanged) {
  EXPECT_EQ(history_.subtract_pauses(now_, kTimeout), now_);
  run_for(5s);
  const TimePoint time = now_ - 1s;
  now_ += 1min;
  run_for(1s);
  EXPECT_EQ(history_.subtract_pauses(time, kTimeout), time);
}

}  // namespace
}  // namespace cellfs
