#include <gtest/gtest.h>

#include <cstdio>
#include <deque>

#include "simulation/sched/disk_simulation.h"

namespace cellfs::sched {
namespace {

using enum DiskDirection;

constexpr DiskAccountId kScanner = 1;
constexpr DiskAccountId kOtherUser = 2;
constexpr double kLightReadsPerSecond = 500;
constexpr DiskModel kProvisionedDisk{.bytes_per_second = 2e9,
                                     .provisioned_bytes_per_second = 250e6};

struct NightResult {
  double worst_second_p99_ms = 0;
  double p99_ms = 0;
  double scanner_mb_per_s = 0;
  double maintenance_mb_per_s = 0;
};

// Light users, and after a second, maintenance and a scanner whose files are smaller than its
// reads.
void start_night(DiskSimulation& simulation, double light_rate = kLightReadsPerSecond) {
  simulation.add_light_users(light_rate);
  simulation.run_for(1s);
  simulation.add_closed_loop({kScanner, kRead, kMiB}, 64 * kKiB, 100);
  simulation.add_closed_loop({kMaintenanceAccount, kRead, 256 * kKiB}, 256 * kKiB, 8);
}

// The worst of the next 20 seconds, and the totals of 20 more.
NightResult measure_night(DiskSimulation& simulation) {
  NightResult result;
  for (int second = 0; second < 20; ++second) {
    simulation.run_for(1s);
    result.worst_second_p99_ms =
        std::max(result.worst_second_p99_ms, simulation.get_light_p99_ms());
  }
  simulation.run_for(20s);
  result.p99_ms = simulation.get_light_p99_ms();
  result.scanner_mb_per_s = simulation.usage[kScanner].byte_count / 20e6;
  result.maintenance_mb_per_s = simulation.usage[kMaintenanceAccount].byte_count / 20e6;
  std::printf("p99 %.1f ms, worst second %.1f ms, scanner %.0f MB/s, maintenance %.0f MB/s\n",
              result.p99_ms, result.worst_second_p99_ms, result.scanner_mb_per_s,
              result.maintenance_mb_per_s);
  return result;
}

NightResult run_night(const DiskModel& disk, double light_rate = kLightReadsPerSecond) {
  DiskSimulation simulation(disk);
  start_night(simulation, light_rate);
  return measure_night(simulation);
}

double get_total_mb_per_s(const NightResult& result) {
  return result.scanner_mb_per_s + result.maintenance_mb_per_s;
}

TEST(DiskTest, StaysUnderAProvisionedRate) {
  const NightResult result = run_night(kProvisionedDisk);
  EXPECT_LT(result.worst_second_p99_ms, 20);
  EXPECT_LT(result.p99_ms, 2);
  EXPECT_GT(get_total_mb_per_s(result), 0.8 * 242);
  EXPECT_NEAR(result.scanner_mb_per_s / result.maintenance_mb_per_s, 1, 0.2);
}

TEST(DiskTest, KeepsTheDeviceQueueShort) {
  const NightResult result = run_night({});
  EXPECT_LT(result.worst_second_p99_ms, 15);
  EXPECT_GT(get_total_mb_per_s(result), 0.8 * 230);
}

TEST(DiskTest, FindsTheSpeedOfAFastDisk) {
  const NightResult result = run_night({.bytes_per_second = 2e9, .operation_time = 1us});
  EXPECT_LT(result.worst_second_p99_ms, 5);
  EXPECT_GT(get_total_mb_per_s(result), 0.8 * 2000);
}

TEST(DiskTest, LimitsTheSeeksInFlight) {
  const NightResult result = run_night({.bytes_per_second = 150e6, .operation_time = 5ms}, 30);
  EXPECT_LT(result.p99_ms, 50);
  EXPECT_GT(get_total_mb_per_s(result), 12);
}

TEST(DiskTest, ToleratesDelaysThatItDoesNotCause) {
  EXPECT_GT(get_total_mb_per_s(run_night({.pause_duration = 15ms})), 0.8 * 220);
}

TEST(DiskTest, DoesNotTakePreemptedThreadsForABusyDisk) {
  DiskModel disk = kProvisionedDisk;
  disk.preemption_duration = 30ms;
  const NightResult result = run_night(disk);
  EXPECT_LT(result.p99_ms, 2);
  EXPECT_GT(get_total_mb_per_s(result), 0.8 * 242);
}

TEST(DiskTest, DetectsSaturationAfterUnrelatedDelays) {
  DiskSimulation simulation(kProvisionedDisk);
  start_night(simulation);
  simulation.disk.pause_duration = 80ms;
  simulation.run_for(3s);
  simulation.disk.pause_duration = {};
  simulation.run_for(30s);
  EXPECT_LT(simulation.get_light_p99_ms(), 10);
}

// Dumps of files of 8 KiB.
NightResult run_batch_readers(const DiskModel& disk, double light_rate, Duration max_cpu_wait) {
  DiskSimulation simulation(disk);
  simulation.add_light_users(light_rate);
  for (int thread = 0; thread < 8; ++thread) simulation.add_batch_reader(8 * kKiB, max_cpu_wait);
  return measure_night(simulation);
}

TEST(DiskTest, BatchesSustainMaintenanceOnBusyCpus) {
  const NightResult result = run_batch_readers(kProvisionedDisk, kLightReadsPerSecond, 6ms);
  EXPECT_GT(result.maintenance_mb_per_s, 100);
  EXPECT_LT(result.worst_second_p99_ms, 20);
}

TEST(DiskTest, BatchesShrinkOnADiskThatSeeks) {
  EXPECT_LT(run_batch_readers({.bytes_per_second = 150e6, .operation_time = 5ms}, 30, {}).p99_ms,
            100);
}

TEST(DiskTest, FollowsChangesOfTheDisksSpeed) {
  DiskSimulation simulation(kProvisionedDisk);
  start_night(simulation);
  simulation.run_for(20s);
  simulation.disk.provisioned_bytes_per_second = 100e6;
  simulation.run_for(20s);
  EXPECT_LT(measure_night(simulation).p99_ms, 20);
  simulation.disk.provisioned_bytes_per_second = 800e6;
  EXPECT_GT(get_total_mb_per_s(measure_night(simulation)), 0.8 * 800);
}

TEST(DiskTest, MaintenanceKeepsItsShareAmongManyHeavyUsers) {
  DiskSimulation simulation(kProvisionedDisk);
  start_night(simulation);
  for (DiskAccountId user = 10; user < 40; ++user)
    simulation.add_closed_loop({user, kRead, 128 * kKiB}, 128 * kKiB, 4);
  const NightResult result = measure_night(simulation);
  EXPECT_GT(result.maintenance_mb_per_s, 25);
  EXPECT_LT(result.worst_second_p99_ms, 20);
}

TEST(DiskTest, UsersWithSavingsTakeTurns) {
  const TimePoint now(1h);
  DiskScheduler scheduler;
  DiskScheduler::Request blocker({kUrgentAccount, kWrite, kMaxDiskWindowBytes});
  ASSERT_TRUE(scheduler.submit_request(blocker, TimePoint::max(), now));
  std::deque<DiskScheduler::Request> requests;
  std::map<const DiskScheduler::Request*, DiskAccountId> users;
  for (const DiskAccountId user : {kScanner, kOtherUser}) {
    for (int index = 0; index < kMaxLightUserRequestCount + 2; ++index) {
      users[&requests.emplace_back(DiskDemand{user, kWrite, kKiB})] = user;
      scheduler.submit_request(requests.back(), TimePoint::max(), now);
    }
  }
  scheduler.finish_request(blocker, 0, now);
  std::vector<DiskAccountId> order;
  while (const auto* request = scheduler.start_next(now)) order.push_back(users[request]);
  EXPECT_EQ(order, std::vector({kScanner, kOtherUser, kScanner, kOtherUser}));
}

TEST(DiskTest, DoesNotPaceWithoutLightUsers) {
  DiskSimulation simulation({.bytes_per_second = 2e9});
  simulation.add_closed_loop({kScanner, kWrite, kMiB}, kMiB, 16);
  simulation.add_closed_loop({kMaintenanceAccount, kWrite, kMiB}, kMiB, 4);
  simulation.run_for(200ms);
  EXPECT_GT(simulation.usage[kScanner].byte_count, 0.4 * 2e9 * 0.2);
}

TEST(DiskTest, ReadsFromThePageCacheCostNoDiskTime) {
  DiskSimulation simulation(kProvisionedDisk);
  simulation.add_closed_loop({kOtherUser, kRead, kMiB}, 0, 16);
  start_night(simulation);
  EXPECT_GT(get_total_mb_per_s(measure_night(simulation)), 0.8 * 242);
}

TEST(DiskTest, StuckWritesAreRefusedInTimeAndDoNotStopReads) {
  DiskSimulation simulation({});
  simulation.are_writes_stuck = true;
  simulation.add_closed_loop({kOtherUser, kWrite, kMiB}, kMiB, 100);
  simulation.add_closed_loop({kScanner, kRead, kMiB}, kMiB, 4);
  simulation.run_for(1s);
  EXPECT_GT(simulation.usage[kOtherUser].refusal_count, 1000);
  EXPECT_EQ(simulation.usage[kOtherUser].max_wait, kQueueTimeout);
  EXPECT_GT(simulation.usage[kScanner].byte_count, 200e6);
}

}  // namespace
}  // namespace cellfs::sched
