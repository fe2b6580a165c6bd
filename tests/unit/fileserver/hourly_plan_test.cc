#include "fileserver/maintenance/hourly_plan.h"

#include <gtest/gtest.h>

#include <array>

namespace cellfs::fileserver {
namespace {

constexpr HourlyPolicy kPolicy{1h, 24};
constexpr int64_t kHourNs = Duration(1h).count();
constexpr int64_t kStartNs = 500'000 * kHourNs;

class HourlyPlanTest : public testing::Test {
 protected:
  // Applies the plan for `hour`, and returns the number of snapshots.
  size_t run_hour(int64_t hour) {
    const int64_t time_ns = kStartNs + hour * kHourNs;
    const HourlyPlan plan = plan_hourly_snapshots(kPolicy, metadata_, usage_, time_ns);
    for (pb::Snapshot& snapshot : *metadata_.mutable_snapshots()) {
      if (!snapshot.labels().empty() &&
          std::ranges::count(plan.expired_labels, snapshot.labels(0)) > 0)
        snapshot.clear_labels();
    }
    if (plan.takes_snapshot) {
      pb::Snapshot& snapshot = *metadata_.add_snapshots();
      snapshot.set_volume_version(usage_.version);
      snapshot.add_labels(make_hourly_label(time_ns));
    }
    return list_hourly_snapshots(metadata_).size();
  }

  size_t change_and_run_hour(int64_t hour) {
    ++usage_.version;
    return run_hour(hour);
  }

  pb::VolumeMetadata metadata_;
  volume::VolumeUsage usage_{.file_count = 2};
};

TEST_F(HourlyPlanTest, BusyVolumeKeepsADay) {
  for (int hour = 0; hour < 100; ++hour)
    EXPECT_EQ(change_and_run_hour(hour), std::min(hour + 1, 25));
  EXPECT_EQ(change_and_run_hour(99), 25);  // A promoted standby repeats no interval.
}

TEST_F(HourlyPlanTest, FileThatWasIdleForAWeekStaysForADayAfterItsDeletion) {
  for (int hour = 0; hour < 168; ++hour) EXPECT_EQ(run_hour(hour), 1);
  EXPECT_EQ(change_and_run_hour(168), 2);
  EXPECT_EQ(run_hour(191), 2);
  EXPECT_EQ(run_hour(192), 1);
}

TEST_F(HourlyPlanTest, WrongClockNeitherEmptiesNorFillsTheVolume) {
  for (int hour = 0; hour < 20; ++hour) change_and_run_hour(hour);
  EXPECT_EQ(change_and_run_hour(100'000), 19);
  for (int hour = 20; hour < 60; ++hour) change_and_run_hour(hour);
  EXPECT_EQ(change_and_run_hour(60), 25);
}

TEST(HourlyScheduleTest, VolumesAreSpreadOverTheHour) {
  std::array<int, 60> counts_by_minute{};
  for (uint64_t id = 1; id <= 6000; ++id) {
    const auto get_interval = [id](int minute) {
      return get_interval_number(kPolicy, VolumeId{id}, kStartNs + minute * kHourNs / 60);
    };
    for (int minute = 0; minute < 60; ++minute)
      counts_by_minute[minute] += get_interval(minute + 1) != get_interval(minute) ? 1 : 0;
  }
  for (const int count : counts_by_minute) EXPECT_NEAR(count, 100, 10);
}

TEST(HourlyScheduleTest, DiskIsShortBelowATenthThatSnapshotsCouldFree) {
  const auto is_short = [](uint64_t available_gib, uint64_t live_gib) {
    return is_short_of_space({.capacity_bytes = 1000 * kGiB,
                              .available_bytes = available_gib * kGiB,
                              .live_bytes = live_gib * kGiB});
  };
  EXPECT_FALSE(is_short(101, 800));
  EXPECT_TRUE(is_short(99, 800));
  EXPECT_FALSE(is_short(20, 1));
  EXPECT_TRUE(is_short(0, 0));
}

}  // namespace
}  // namespace cellfs::fileserver
