#include "sched/cpu_budget.h"

#include <gtest/gtest.h>

#include <cmath>
#include <vector>

namespace cellfs::sched {
namespace {

double measure_cpu_count(size_t cpu_count, size_t thread_count) {
  CpuBudget budget(cpu_count);
  const TimePoint start_time{1h};
  std::vector<TimePoint> resume_times(thread_count, start_time);
  for (Duration cpu_time{};; cpu_time += kBackgroundQuantum) {
    TimePoint& time = *std::ranges::min_element(resume_times);
    if (time >= start_time + 1s) return to_seconds(cpu_time);
    time += kBackgroundQuantum;
    time = std::max(time, budget.charge_time(kBackgroundQuantum, time));
  }
}

TEST(CpuBudgetTest, DoesNotDependOnTheThreadCount) {
  EXPECT_NEAR(measure_cpu_count(8, 1), 8 * kMaintenanceCpuShare, 0.02);
  EXPECT_NEAR(measure_cpu_count(8, 12), 8 * kMaintenanceCpuShare, 0.02);
}

TEST(CpuBudgetTest, LimitsNightlyBytesApartFromCpuTime) {
  CpuBudget budget(4);
  const TimePoint start_time{1h};
  budget.charge_time(10s, start_time);
  int megabyte_count = 0;
  for (TimePoint now = start_time; now < start_time + 10s; ++megabyte_count)
    now = std::max(now, budget.charge_nightly_bytes(1'000'000, now));
  EXPECT_NEAR(megabyte_count, 450, 15);
}

TEST(CpuBudgetTest, DoublesTheShareOnlyForTheMinimumNightlyRate) {
  const auto measure_bytes_per_second = [](double bytes_per_cpu_second) {
    CpuBudget budget(4);
    const auto byte_count = std::lround(bytes_per_cpu_second * to_seconds(kBackgroundQuantum));
    double total = 0;
    for (TimePoint now{1h}; now < TimePoint(1h + 1min); total += byte_count) {
      now += kBackgroundQuantum;
      const Duration charge = budget.record_nightly_progress(byte_count, kBackgroundQuantum, now);
      now = std::max(now, budget.charge_time(charge, now));
    }
    return total / 60;
  };
  constexpr double kCpuCount = 4 * kMaintenanceCpuShare;
  EXPECT_NEAR(measure_bytes_per_second(10e6), 10e6 * 2 * kCpuCount, 1e6);
  EXPECT_NEAR(measure_bytes_per_second(60e6), kMinNightlyBytesPerSecond, 1e6);
  EXPECT_NEAR(measure_bytes_per_second(200e6), 200e6 * kCpuCount, 1e6);
}

TEST(CpuBudgetTest, HasAMinimumOnASmallMachine) {
  EXPECT_NEAR(measure_cpu_count(1, 4), 4 * kMaintenanceCpuShare, 0.02);
}

}  // namespace
}  // namespace cellfs::sched
