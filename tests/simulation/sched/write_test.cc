// Heavy writers, with and without standbys.
#include <gtest/gtest.h>

#include <cstdio>

#include "simulation/sched/disk_simulation.h"

namespace cellfs::sched {
namespace {

using enum DiskDirection;

constexpr DiskModel kFastDisk{.bytes_per_second = 1e9, .operation_time = 1us};
constexpr MirrorId kMirror = 1;
constexpr MirrorId kOtherMirror = 2;
constexpr DiskAccountId kOtherWriter = 999;
constexpr double kLightWritesPerSecond = 500;

// Of the accounts from 1 to `user_count`.
struct WriterResult {
  double mb_per_s = 0;
  double min_share = 1;  // Of an equal one.
  Duration max_response_time{};
};

void add_writers(DiskSimulation& simulation, int user_count, int64_t byte_count, MirrorId mirror) {
  for (DiskAccountId user = 1; user <= user_count; ++user)
    simulation.add_closed_loop({user, kWrite, byte_count, true, mirror}, byte_count, 16);
}

WriterResult measure_writers(DiskSimulation& simulation, int user_count, Duration duration) {
  simulation.run_for(duration);
  WriterResult result;
  int64_t min_bytes = INT64_MAX;
  for (DiskAccountId user = 1; user <= user_count; ++user) {
    const DiskSimulation::Usage& usage = simulation.usage[user];
    result.mb_per_s += usage.byte_count / 1e6 / to_seconds(duration);
    result.max_response_time = std::max(result.max_response_time, usage.max_response_time);
    min_bytes = std::min(min_bytes, usage.byte_count);
  }
  result.min_share = min_bytes * user_count / (result.mb_per_s * 1e6 * to_seconds(duration));
  std::printf("%.0f MB/s, least share %.2f, slowest %.0f ms, light p99 %.1f ms\n", result.mb_per_s,
              result.min_share, 1000 * to_seconds(result.max_response_time),
              simulation.get_light_p99_ms());
  return result;
}

struct MirrorCase {
  double bytes_per_second;
  int user_count;
  int64_t write_bytes;
};

class MirrorWindowTest : public ::testing::TestWithParam<MirrorCase> {};

TEST_P(MirrorWindowTest, WritersGetTheRateOfTheStandbyAndAResponseInTime) {
  const auto [bytes_per_second, user_count, write_bytes] = GetParam();
  DiskSimulation simulation(kFastDisk);
  simulation.mirror_bytes_per_second[kMirror] = bytes_per_second;
  simulation.add_light_users(kLightWritesPerSecond, kWrite, kMirror);
  add_writers(simulation, user_count, write_bytes, kMirror);
  EXPECT_LT(measure_writers(simulation, user_count, 6s).max_response_time, 200ms);
  const WriterResult result = measure_writers(simulation, user_count, 4s);
  EXPECT_GT(result.mb_per_s, 0.9 * bytes_per_second / 1e6);
  EXPECT_GT(result.min_share, 0.5);
  EXPECT_LT(result.max_response_time, 200ms);
  EXPECT_LT(simulation.get_light_p99_ms(), 10);
}

INSTANTIATE_TEST_SUITE_P(Loads, MirrorWindowTest,
                         ::testing::Values(MirrorCase{20e6, 8, kMiB}, MirrorCase{500e6, 8, kMiB},
                                           MirrorCase{20e6, 200, 16 * kKiB},
                                           MirrorCase{100e6, 40, 128 * kKiB}));

TEST(WriteTest, SilentStandbyDelaysOnlyItsOwnWriters) {
  DiskSimulation simulation(kFastDisk);
  simulation.mirror_bytes_per_second = {{kMirror, 0}, {kOtherMirror, 80e6}};
  simulation.add_light_users(kLightWritesPerSecond, kWrite, kOtherMirror);
  add_writers(simulation, 8, kMiB, kMirror);
  simulation.add_closed_loop({kOtherWriter, kWrite, kMiB, true, kOtherMirror}, kMiB, 4);
  simulation.run_for(2s);
  EXPECT_GT(simulation.usage[kOtherWriter].byte_count, 0.9 * 2 * 80e6);
  EXPECT_LT(simulation.get_light_p99_ms(), 5);
  // All but the one write that fills the window are refused, and can be repeated.
  int refusal_count = 0;
  for (DiskAccountId user = 1; user <= 8; ++user)
    refusal_count += simulation.usage[user].refusal_count;
  EXPECT_EQ(refusal_count, (8 * 16 - 1) * (2s / kQueueTimeout));
}

TEST(WriteTest, PausesOfAFastDiskDoNotLowerItsRate) {
  DiskModel disk = kFastDisk;
  disk.pause_duration = 10ms;
  DiskSimulation simulation(disk);
  simulation.add_light_users(kLightWritesPerSecond, kWrite);
  add_writers(simulation, 8, kMiB, 0);
  simulation.run_for(8s);
  EXPECT_GT(measure_writers(simulation, 8, 20s).mb_per_s, 0.7 * 1000);
}

TEST(WriteTest, PacingStartsAtTheRateThatTheDiskHasTaken) {
  DiskSimulation simulation(kFastDisk);
  add_writers(simulation, 8, kMiB, 0);
  simulation.run_for(3s);
  simulation.add_light_users(kLightWritesPerSecond, kWrite);
  EXPECT_GT(measure_writers(simulation, 8, 2s).mb_per_s, 0.7 * 1000);
}

TEST(WriteTest, StaysUnderAProvisionedRate) {
  DiskSimulation simulation({.bytes_per_second = 2e9, .provisioned_bytes_per_second = 250e6});
  simulation.add_light_users(kLightWritesPerSecond, kWrite);
  add_writers(simulation, 8, kMiB, 0);
  simulation.run_for(10s);
  EXPECT_GT(measure_writers(simulation, 8, 30s).mb_per_s, 0.8 * 242);
  EXPECT_LT(simulation.get_light_p99_ms(), 5);
}

}  // namespace
}  // namespace cellfs::sched
