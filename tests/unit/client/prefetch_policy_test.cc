#include <gtest/gtest.h>

#include "client/prefetch_window.h"
#include "client/read_burst.h"
#include "client/tree_scan.h"

namespace cellfs::client {
namespace {

constexpr TimePoint kStart = TimePoint{} + 1h;

// Each of `walk_count` path walks misses four times, and is followed by `pause`.
bool reaches_burst(int walk_count, Duration pause, Duration latency) {
  ReadBurst burst;
  TimePoint now = kStart;
  for (int index = 0; index < 4 * walk_count; ++index) {
    if (index % 4 == 0) now += pause;
    burst.record_first_use(now);
    if (burst.is_active(now)) return true;
    burst.record_call(now, now + latency);
    now += latency;
  }
  return false;
}

TEST(ReadBurstTest, DependsOnTheProgramsPausesAndNotOnTheLatency) {
  for (const Duration latency : {Duration(100us), Duration(1s)}) {
    EXPECT_FALSE(reaches_burst(1, 0ms, latency));
    EXPECT_TRUE(reaches_burst(3, 1ms, latency));
    EXPECT_FALSE(reaches_burst(1000, 25ms, latency));
  }
}

size_t find_window(Duration round_trip, double bytes_per_second) {
  PrefetchWindow window;
  window.record_call(kStart, kStart + round_trip);
  for (int index = 0; index < 20; ++index) {
    const std::chrono::duration<double> transfer_time(window.get_bytes() / bytes_per_second);
    window.record_prefetch(window.get_bytes(),
                           round_trip + std::chrono::duration_cast<Duration>(transfer_time));
  }
  return window.get_bytes();
}

TEST(PrefetchWindowTest, HoldsWhatTheLinkCarriesInAFewRoundTrips) {
  EXPECT_EQ(find_window(100us, 1e9), kMaxIoBytes);
  EXPECT_EQ(find_window(20ms, 100e6), kMaxIoBytes);
  EXPECT_LE(find_window(20ms, 2e6), 128 * kKiB);
  EXPECT_EQ(find_window(20ms, 100e3), PrefetchWindow::kMinBytes);
}

TEST(TreeScanTest, BeginsOnlyWithAPromptDescentAndEndsAtAPause) {
  constexpr InodeId kParent{2};
  TreeScan scan;
  scan.record_listing(kParent, kStart);
  scan.record_descent(InodeId{3}, kStart, kStart + 1ms, 100);
  scan.record_descent(kParent, kStart, kStart + 500ms, 100);
  EXPECT_FALSE(scan.is_active(kStart + 500ms));
  scan.record_descent(kParent, kStart, kStart + 1ms, 100);
  EXPECT_TRUE(scan.is_active(kStart + 1s));
  scan.record_use(10);
  EXPECT_EQ(scan.credit, 120);
  scan.record_listing(kParent, kStart + 10s);
  EXPECT_FALSE(scan.is_active(kStart + 10s));
}

}  // namespace
}  // namespace cellfs::client
