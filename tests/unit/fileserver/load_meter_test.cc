#include "fileserver/load_meter.h"

#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

TEST(LoadMeterTest, AlternatingSmallAndLargeCallsAreEstimatedWithoutBias) {
  constexpr size_t kCallCount = 200'000;
  const LoadMeter::Key home{VolumeId{1}};
  const LoadMeter::Key software{VolumeId{1}, true};
  LoadMeter meter;
  for (size_t index = 0; index < kCallCount; ++index) {
    meter.record_call(home, 4 * kKiB);
    meter.record_call(software, 124 * kKiB);
  }
  const LoadMeter::Costs costs = meter.take_costs();
  EXPECT_NEAR(costs.at(home) / (4.0 * kKiB * kCallCount), 1, 0.1);
  EXPECT_NEAR(costs.at(software) / (124.0 * kKiB * kCallCount), 1, 0.02);
  EXPECT_TRUE(meter.take_costs().empty());
}

}  // namespace
}  // namespace cellfs::fileserver
