#include "location/server_activity.h"

#include <gtest/gtest.h>

namespace cellfs::location {
namespace {

TEST(ServerActivity, PauseOfTheMemberIsNoSilenceOfAServer) {
  ServerActivity activity;
  TimePoint now{1h};
  activity.record_tick(now);
  activity.record_poll("file-0", now);
  now += 1min;
  EXPECT_FALSE(activity.is_unresponsive("file-0", now));
  for (int count = 0; count < 30; ++count) activity.record_tick(now += 100ms);
  EXPECT_TRUE(activity.is_unresponsive("file-0", now));
}

}  // namespace
}  // namespace cellfs::location
