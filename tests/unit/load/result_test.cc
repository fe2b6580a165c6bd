#include "load/report/result.h"

#include "load/report/statistics.h"
#include "support/testing.h"

namespace cellfs::load {
namespace {

TEST(HistogramTest, NeverUnderstatesAPercentile) {
  for (Duration latency = 1us; latency < 60s; latency = latency * 9 / 8) {
    Histogram histogram;
    add_sample(histogram, latency);
    add_sample(histogram, 60s);
    const double exact_ms = latency.count() / 1e6;
    EXPECT_GE(get_percentile_ms(histogram, 50), exact_ms);
    EXPECT_LE(get_percentile_ms(histogram, 50), (exact_ms + 0.001) * 65 / 64);
    EXPECT_EQ(get_percentile_ms(histogram, 51), 60'000);
  }
}

pb::RunReport make_report(const std::string& group_name, uint64_t scheduled_count,
                          uint64_t offered_count) {
  pb::RunReport report;
  auto& group = (*report.mutable_groups())[group_name];
  group.set_scheduled_count(scheduled_count);
  add_count(*group.add_by_second(), Counter::kOperations, offered_count);
  return report;
}

TEST(ResultTest, IsInvalidIfAnyGroupOffersUnder95Percent) {
  const Workload workload{.duration_s = 1, .client_groups = {{.name = "small"}, {.name = "large"}}};
  pb::RunReport report = make_report("large", 100'000, 100'000);
  merge_report(report, make_report("small", 100, 94));
  EXPECT_FALSE(is_valid_run(build_result(workload, 1, report)));
  merge_report(report, make_report("small", 100, 100));
  const Json result = build_result(workload, 1, report);
  EXPECT_TRUE(is_valid_run(result));
  EXPECT_EQ(result["offered_fraction"], 0.97);
}

}  // namespace
}  // namespace cellfs::load
