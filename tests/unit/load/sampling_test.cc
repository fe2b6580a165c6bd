#include "load/workload/sampling.h"

#include <cmath>
#include <map>

#include "support/testing.h"

namespace cellfs::load {
namespace {

TEST(ArrivalProcessTest, FollowsRampsStepsAndZeroRates) {
  ArrivalProcess process({{0, 1000}, {2, 0}, {3, 0}, {4, 4000}, {4, 500}}, 20, -1, 6);
  Random random(1);
  std::map<int, double> counts;
  while (const auto time_s = process.draw_next_time(random)) ++counts[std::floor(*time_s)];
  const std::map<int, double> mean_rates = {{-1, 1000}, {0, 750}, {1, 250}, {2, 0},
                                            {3, 2000},  {4, 500}, {5, 500}, {6, 0}};
  for (const auto& [second, rate] : mean_rates) {
    EXPECT_NEAR(counts[second], 20 * rate, 4 * std::sqrt(20 * rate)) << second;
  }
}

TEST(RankSamplerTest, DrawsZipfRanksBelowTheCount) {
  const RankSampler sampler(1, 100);
  Random random(1);
  std::vector<int> counts(3);
  for (int index = 0; index < 110'000; ++index) ++counts.at(sampler.draw_rank(random, 3));
  for (int rank = 0; rank < 3; ++rank) EXPECT_NEAR(counts[rank], 60'000.0 / (rank + 1), 1000);
}

TEST(DistributionTest, ClampsALognormalAndKeepsItsMedian) {
  const Distribution distribution{.maximum = 2000, .median = 1000, .sigma = 1};
  Random random(1);
  std::vector<uint64_t> values(20'000);
  for (uint64_t& value : values) value = distribution.draw_value(random);
  std::ranges::sort(values);
  EXPECT_NEAR(values[values.size() / 2], 1000, 40);
  EXPECT_EQ(values.back(), 2000);
}

TEST(ContentTest, ContinuesAtAnOffset) {
  EXPECT_EQ(generate_content(7, 16) + generate_content(7, 13, 16), generate_content(7, 29));
}

}  // namespace
}  // namespace cellfs::load
