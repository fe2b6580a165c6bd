#include "fileserver/controller/latency_probes.h"

#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

TEST(LatencyProbesTest, OnlyADiskThatAchievesLittleStaysSlow) {
  EXPECT_LT(discount_own_writes(400ms, 40 * kMiB), 1ms);  // A hard disk at its full rate.
  EXPECT_GT(discount_own_writes(400ms, 40 * kMiB), 0s);   // Zero would mean unknown.
  EXPECT_GT(discount_own_writes(400ms, 1 * kMiB), 300ms);
}

}  // namespace
}  // namespace cellfs::fileserver
