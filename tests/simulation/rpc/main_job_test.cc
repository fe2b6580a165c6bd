// The main job's number of connections, at which light users' writes need grants for their bytes.
#include "simulation/rpc/overload_model.h"
#include "support/testing.h"

namespace cellfs::rpc {
namespace {

constexpr ClientGroupModel kLightReaders{
    .client_count = 2500, .calls_per_second = 15'000, .reply_bytes = 1500, .cpu_time = 20us};
constexpr ClientGroupModel kLightWriters{
    .client_count = 2000, .calls_per_second = 2500, .request_bytes = 6000, .cpu_time = 50us};
constexpr ClientGroupModel kBackup{.client_count = 4,
                                   .user_count = 1,
                                   .machine_count = 1,
                                   .calls_per_second = 120,
                                   .max_pending_call_count = 1,
                                   .reply_bytes = 256 * kKiB,
                                   .is_maintenance = true};
constexpr ClientGroupModel kHeavyUser{.client_count = 1000,
                                      .user_count = 1,
                                      .machine_count = 1,
                                      .calls_per_second = 450'000,
                                      .max_pending_call_count = 64,
                                      .reply_bytes = 1100,
                                      .cpu_time = 12us,
                                      .start_time = 300ms};

// Adds the light users and the backup, and returns the results of `groups`.
std::vector<GroupResult> check_light_users(const LinkModel& link,
                                           std::vector<ClientGroupModel> groups,
                                           Duration max_read_p99, Duration max_write_p99) {
  const size_t count = groups.size();
  groups.insert(groups.end(), {kLightReaders, kLightWriters, kBackup});
  const std::vector<GroupResult> results = simulate_overload(link, groups, 2s);
  EXPECT_LT(results[count].p99, max_read_p99);
  EXPECT_LT(results[count + 1].p99, max_write_p99);
  EXPECT_GT(results[count + 2].bytes_per_second, 10e6);
  for (const GroupResult& result : results) EXPECT_LT(result.max_first_response, 200ms);
  return results;
}

TEST(MainJobSimulationTest, LightWritesDoNotWaitForAHeavyUsersCpuBacklog) {
  for (const LinkModel& link : {LinkModel{}, {.bytes_per_second = 1250e6}})
    EXPECT_GT(check_light_users(link, {kHeavyUser}, 700us, 1200us)[0].calls_per_second, 205'000);
}

TEST(MainJobSimulationTest, LightWritesCrossAShortQueueOnAGigabitLink) {
  const LinkModel link{.bytes_per_second = 125e6};
  EXPECT_GT(check_light_users(link, {kHeavyUser}, 3ms, 5ms)[0].calls_per_second, 45'000);
}

TEST(MainJobSimulationTest, LightWritesCrossAShortQueueOnAPacketLimitedLink) {
  const LinkModel link{.packets_per_second = 150'000};
  EXPECT_GT(check_light_users(link, {kHeavyUser}, 4ms, 8ms)[0].calls_per_second, 2000);
}

TEST(MainJobSimulationTest, HundredsOfHeavyUsersLeaveSteadyWritersTheirShare) {
  const ClientGroupModel single_clients{
      .client_count = 100, .calls_per_second = 100'000, .cpu_time = 40us};
  ClientGroupModel farms = single_clients;
  farms.client_count = 1000;
  farms.user_count = 100;
  farms.max_pending_call_count = 64;
  // They need half of a share, which is more than a share of one loop.
  const ClientGroupModel steady_writers{
      .client_count = 20, .calls_per_second = 2000, .request_bytes = 4096, .cpu_time = 50us};
  const auto results =
      check_light_users({}, {single_clients, farms, steady_writers}, 700us, 1200us);
  // Equal shares of each loop would give the farms four times as much.
  EXPECT_LT(results[1].calls_per_second, 1.15 * results[0].calls_per_second);
  EXPECT_LT(results[0].calls_per_second, 1.15 * results[1].calls_per_second);
  EXPECT_LT(results[2].p99, 1500us);
}

}  // namespace
}  // namespace cellfs::rpc
