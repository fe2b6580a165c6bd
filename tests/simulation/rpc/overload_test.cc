// Isolation, P5 and the use of spare capacity, on each kind of bottleneck.
#include "base/limits.h"
#include "simulation/rpc/overload_model.h"
#include "support/testing.h"

namespace cellfs::rpc {
namespace {

constexpr LinkModel kGigabit{.bytes_per_second = 125e6};
constexpr LinkModel kTenGigabit{.bytes_per_second = 1250e6};
constexpr LinkModel kPacketLimited{.packets_per_second = 150'000};
constexpr double kPayloadFraction = 1448.0 / 1514;

constexpr ClientGroupModel kLightUsers{
    .client_count = 2000, .calls_per_second = 10'000, .reply_bytes = 2000};
// One user, who starts abruptly.
constexpr ClientGroupModel kHeavyUser{
    .client_count = 1000, .user_count = 1, .machine_count = 10, .start_time = 500ms};

ClientGroupModel make_heavy_user(double calls_per_second, size_t request_bytes,
                                 size_t reply_bytes) {
  ClientGroupModel group = kHeavyUser;
  group.calls_per_second = calls_per_second;
  group.request_bytes = request_bytes;
  group.reply_bytes = reply_bytes;
  return group;
}

// Adds light users as the first group, and checks their p99 and everybody's first response.
std::vector<GroupResult> check_isolation(const LinkModel& link,
                                         std::vector<ClientGroupModel> groups,
                                         Duration max_p99 = 10ms, Duration duration = 1500ms) {
  groups.insert(groups.begin(), kLightUsers);
  const std::vector<GroupResult> results = simulate_overload(link, groups, duration);
  EXPECT_LT(results[0].p99, max_p99);
  for (size_t index = 0; index < groups.size(); ++index) {
    if (groups[index].uplink.bytes_per_second >= link.bytes_per_second)
      EXPECT_LT(results[index].max_first_response, 200ms + 2 * groups[index].round_trip) << index;
  }
  return results;
}

TEST(OverloadSimulationTest, LargeReadsGetTheSpareBytes) {
  for (const LinkModel& link : {kGigabit, kTenGigabit}) {
    const auto results = check_isolation(link, {make_heavy_user(4000, 100, kMiB)});
    EXPECT_GT(results[1].bytes_per_second,
              0.8 * (kPayloadFraction * link.bytes_per_second - results[0].bytes_per_second));
  }
}

TEST(OverloadSimulationTest, UploadsGetTheSpareBytes) {
  for (const size_t size : {4 * kKiB, 48 * kKiB, kMiB}) {
    const auto results = check_isolation(kGigabit, {make_heavy_user(1e9 / size, size, 100)});
    EXPECT_GT(results[1].bytes_per_second, 0.8 * kPayloadFraction * kGigabit.bytes_per_second);
  }
}

TEST(OverloadSimulationTest, SmallCallsSharePackets) {
  const auto results = check_isolation(kPacketLimited, {make_heavy_user(450'000, 100, 200)});
  // Sent one by one, a call would take four of the 100,000 spare packets.
  EXPECT_GT(results[1].calls_per_second, 100'000);
}

TEST(OverloadSimulationTest, HeavyUsersShareTheCpuEqually) {
  ClientGroupModel expensive_user = make_heavy_user(50'000, 100, 100);
  expensive_user.cpu_time = 400us;
  ClientGroupModel cheap_user = make_heavy_user(300'000, 100, 100);
  cheap_user.cpu_time = 20us;
  const auto results = check_isolation({}, {expensive_user, cheap_user}, 2ms, 3s);
  // Each has half of the 3.8 spare cores, less the system calls.
  EXPECT_GT(results[1].calls_per_second * 400e-6, 1.3);
  EXPECT_GT(results[2].calls_per_second * 20e-6, 1.3);
}

TEST(OverloadSimulationTest, ConnectionsGainAUserNoBytes) {
  ClientGroupModel single_client = make_heavy_user(400, 100, kMiB);
  single_client.client_count = 1;
  const auto results =
      check_isolation(kGigabit, {make_heavy_user(50'000, 100, 8 * kKiB), single_client});
  EXPECT_NEAR(results[2].bytes_per_second / results[1].bytes_per_second, 1, 0.25);
}

TEST(OverloadSimulationTest, MaintenanceKeepsItsShareBesideManyHeavyUsers) {
  ClientGroupModel heavy_users = make_heavy_user(4000, 100, 256 * kKiB);
  heavy_users.user_count = 50;
  const auto results = check_isolation(kGigabit, {heavy_users,
                                                  {.calls_per_second = 100,
                                                   .reply_bytes = kMiB,
                                                   .is_maintenance = true,
                                                   .start_time = 500ms}});
  EXPECT_GT(results[2].bytes_per_second, 25e6);
}

TEST(OverloadSimulationTest, StreamDoesNotStarveItsUsersOtherConnections) {
  for (const auto& [client_count, machine_count] : {std::pair(2, 1), {2, 2}, {3, 1}, {3, 3}}) {
    const ClientGroupModel streams{.client_count = client_count,
                                   .user_count = 1,
                                   .machine_count = machine_count,
                                   .calls_per_second = 2000,
                                   .max_pending_call_count = 4,
                                   .reply_bytes = kMiB};
    const GroupResult result = simulate_overload(kGigabit, {streams}, 3s)[0];
    // The pending calls of three connections take 105 ms.
    EXPECT_LT(result.max_latency, 250ms) << client_count << " on " << machine_count;
    EXPECT_GT(result.bytes_per_second, 0.8 * kPayloadFraction * kGigabit.bytes_per_second);
  }
}

TEST(OverloadSimulationTest, StreamWithFewCallsIsNotTakenForJitter) {
  check_isolation(kGigabit,
                  {{.calls_per_second = 1000, .max_pending_call_count = 2, .reply_bytes = kMiB}},
                  4ms, 5s);
}

TEST(OverloadSimulationTest, DistantClientGetsMostOfTheLink) {
  const auto results = simulate_overload(
      kGigabit, {{.calls_per_second = 200, .reply_bytes = kMiB, .round_trip = 50ms}}, 10s);
  EXPECT_GT(results[0].bytes_per_second, 70e6);
}

ClientGroupModel make_stream(bool is_upload, Duration round_trip) {
  return {.calls_per_second = 2000,
          .max_pending_call_count = 16,
          .request_bytes = is_upload ? kMiB : 100,
          .reply_bytes = is_upload ? 100 : kMiB,
          .round_trip = round_trip};
}

TEST(OverloadSimulationTest, SoleUserFillsTheLink) {
  for (const bool is_upload : {false, true}) {
    for (const Duration round_trip : {1ms, 20ms}) {
      const auto results = simulate_overload({.bytes_per_second = 125e6, .jitter = 500us},
                                             {make_stream(is_upload, round_trip)}, 5s);
      EXPECT_GT(results[0].bytes_per_second, 0.8 * kPayloadFraction * 125e6);
    }
  }
}

TEST(OverloadSimulationTest, SoleUserFillsTheLinkAfterItsPathBecomesLonger) {
  for (const bool is_upload : {false, true}) {
    ClientGroupModel stream = make_stream(is_upload, 1ms);
    stream.later_round_trip = 40ms;
    const auto results = simulate_overload(kGigabit, {stream}, 15s);
    EXPECT_GT(results[0].bytes_per_second, 0.8 * kPayloadFraction * 125e6);
  }
}

TEST(OverloadSimulationTest, SoleUserYieldsAtTheFirstCallOfAnother) {
  for (const bool is_upload : {false, true}) {
    const ClientGroupModel others{.client_count = 20, .calls_per_second = 1000, .start_time = 1s};
    const auto results = simulate_overload(kGigabit, {others, make_stream(is_upload, 1ms)}, 2040ms);
    EXPECT_LT(results[0].max_latency, 10ms);
    EXPECT_LT(results[0].p99, 3ms);  // From 20 ms after their start.
  }
}

TEST(OverloadSimulationTest, SlowAndFrozenClientsDoNotExhaustThePool) {
  const ClientGroupModel slow_clients{.client_count = 50,
                                      .calls_per_second = 200,
                                      .reply_bytes = kMiB,
                                      .round_trip = 100ms,
                                      .tcp_window_bytes = 16 * kKiB,
                                      .uplink = {2e6}};
  const ClientGroupModel frozen_clients{
      .client_count = 50, .calls_per_second = 50, .reply_bytes = kMiB, .freeze_time = 300ms};
  const auto results =
      check_isolation(kGigabit, {make_heavy_user(1000, 100, kMiB), slow_clients, frozen_clients});
  EXPECT_GT(results[1].bytes_per_second, 75e6);
}

TEST(OverloadSimulationTest, QueueOnOneGroupsUplinkStaysShort) {
  ClientGroupModel heavy_user = make_heavy_user(1000, 100, kMiB);
  heavy_user.machine_count = 2;
  heavy_user.uplink = {50e6};
  const auto results = check_isolation(
      kTenGigabit, {heavy_user, {.client_count = 50, .calls_per_second = 1000, .uplink_group = 1}});
  EXPECT_GT(results[1].bytes_per_second, 38e6);
  EXPECT_LT(results[2].p99, 10ms);
}

TEST(OverloadSimulationTest, ThousandsOfEqualUsersDoNotCollapse) {
  ClientGroupModel users{.client_count = 5000, .calls_per_second = 110'000};
  const GroupResult on_link = simulate_overload(kPacketLimited, {users}, 3s)[0];
  EXPECT_GT(on_link.calls_per_second, 0.9 * 150'000 / 4);
  EXPECT_LT(on_link.late_first_response, 200ms);
  // All spend their speculative credit at the same instant.
  EXPECT_LT(on_link.max_first_response, 230ms);
  users.cpu_time = 100us;
  const GroupResult on_cpu = simulate_overload({}, {users}, 3s)[0];
  EXPECT_GT(on_cpu.calls_per_second, 0.9 * 4 / 115e-6);
  EXPECT_LT(on_cpu.max_first_response, 200ms);
}

TEST(OverloadSimulationTest, EqualUsersRecoverFromAPeakOfCpuTime) {
  // They need 85% of the capacity, which would not suffice if each call needed a grant.
  const ClientGroupModel users{.client_count = 5000,
                               .calls_per_second = 0.85 * 4 / 40e-6,
                               .reply_bytes = 2000,
                               .cpu_time = 25us,
                               .peak_end_time = 500ms};
  EXPECT_LT(simulate_overload({}, {users}, 6s)[0].p99, 5ms);
}

TEST(OverloadSimulationTest, EqualUsersRecoverFromAPeakOfPackets) {
  const ClientGroupModel users{
      .client_count = 2000, .calls_per_second = 0.85 * 150'000 / 4, .peak_end_time = 2s};
  EXPECT_LT(simulate_overload(kPacketLimited, {users}, 8s)[0].p99, 5ms);
}

TEST(OverloadSimulationTest, JitterDoesNotStarveEqualUsers) {
  const LinkModel link{.bytes_per_second = 125e6, .jitter = 9ms};
  const ClientGroupModel users{
      .client_count = 1200, .calls_per_second = 8000, .reply_bytes = 4 * kKiB};
  // The p99 of the link's own round trip is 60 ms.
  EXPECT_LT(simulate_overload(link, {users}, 20s)[0].p99, 120ms);
}

TEST(OverloadSimulationTest, JitterLeavesAHeavyUserTheSpareBytes) {
  const LinkModel link{.bytes_per_second = 250e6, .jitter = 1500us};
  const Duration idle_p99 = simulate_overload(link, {kLightUsers}, 5s)[0].p99;
  const auto results = simulate_overload(link, {kLightUsers, make_heavy_user(400, 100, kMiB)}, 5s);
  EXPECT_LT(results[0].p99, 1.5 * idle_p99);
  EXPECT_GT(results[1].bytes_per_second, 150e6);
}

TEST(OverloadSimulationTest, ThousandsOfReadersOnALinkWithJitterDoNotDelayLightUsers) {
  const ClientGroupModel readers{
      .client_count = 2000, .calls_per_second = 3000, .reply_bytes = 64 * kKiB};
  for (const Duration jitter : {1500us, 3000us}) {
    for (uint64_t seed = 1; seed <= 5; ++seed) {
      const auto results = simulate_overload(
          {.bytes_per_second = 125e6, .jitter = jitter},
          {{.client_count = 500, .calls_per_second = 1000, .reply_bytes = 2000}, readers}, 10s,
          seed);
      EXPECT_LT(results[0].p99, 100ms) << "seed " << seed;
    }
  }
}

TEST(OverloadSimulationTest, ThousandsOfReadersDoNotFillTheServerWithReplies) {
  const GroupResult result = simulate_overload(
      kGigabit, {{.client_count = 9000, .calls_per_second = 4000, .reply_bytes = 128 * kKiB}},
      14s)[0];
  EXPECT_LT(result.unsent_reply_bytes, 40 * kMiB);
  EXPECT_GT(result.bytes_per_second, 0.9 * kPayloadFraction * kGigabit.bytes_per_second);
}

TEST(OverloadSimulationTest, RepliesThatWaitForOneUserHoldBackNoOtherReader) {
  const auto results = simulate_overload(
      kGigabit, {{.calls_per_second = 1000, .reply_bytes = kMiB},
                 {.client_count = 100, .calls_per_second = 100, .reply_bytes = 64 * kKiB}});
  EXPECT_LT(results[1].p99, 20ms);
}

TEST(OverloadSimulationTest, FewBytesThatWaitForManyUsersHoldBackNoOtherReader) {
  const auto results = simulate_overload(
      kGigabit, {kLightUsers,
                 {.client_count = 200,
                  .calls_per_second = 10'000,
                  .max_pending_call_count = 4,
                  .reply_bytes = 20'000},
                 {.client_count = 400, .calls_per_second = 100, .reply_bytes = 32 * kKiB},
                 {.calls_per_second = 100, .reply_bytes = kMiB, .is_maintenance = true}});
  EXPECT_LT(results[2].late_first_response, 30ms);
}

TEST(OverloadSimulationTest, UsersMachinesFinishTransfersBeforeTheyBeginCalls) {
  ClientGroupModel heavy_user = make_heavy_user(2000, 100, kMiB);
  heavy_user.client_count = heavy_user.machine_count = 300;
  EXPECT_GT(check_isolation(kGigabit, {heavy_user}, 10ms, 3s)[1].bytes_per_second, 80e6);
}

TEST(OverloadSimulationTest, MachinesGainAUserNoBytes) {
  const auto results = simulate_overload(
      kTenGigabit, {{.client_count = 100,
                     .user_count = 1,
                     .machine_count = 5,
                     .calls_per_second = 2000,
                     .reply_bytes = kMiB},
                    {.calls_per_second = 2000, .reply_bytes = kMiB, .round_trip = 2ms}});
  EXPECT_LT(results[0].bytes_per_second, 1.5 * results[1].bytes_per_second);
}

TEST(OverloadSimulationTest, GrantsToDistantClientsStaySmall) {
  const ClientGroupModel distant_users{
      .client_count = 4, .calls_per_second = 2000, .reply_bytes = kMiB, .round_trip = 20ms};
  // One overshoot of the window decides a run's p99, which is 10 to 35 ms.
  std::vector<Duration> p99s;
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const auto results = simulate_overload(kTenGigabit, {kLightUsers, distant_users}, 1500ms, seed);
    p99s.push_back(results[0].p99);
    for (const GroupResult& result : results) EXPECT_LT(result.max_first_response, 200ms);
  }
  std::ranges::sort(p99s);
  EXPECT_LT(p99s[2], 20ms);
}

TEST(OverloadSimulationTest, ThousandsOfReadersFillALinkWithJitter) {
  const LinkModel link{.bytes_per_second = 125e6, .jitter = 2ms};
  const ClientGroupModel users{
      .client_count = 2000, .calls_per_second = 8000, .reply_bytes = 30'000};
  EXPECT_GT(simulate_overload(link, {users}, 4s)[0].bytes_per_second, 91e6);
}

TEST(OverloadSimulationTest, ExpensiveCallsDoNotDelayAnotherUsersGrant) {
  const auto results = simulate_overload(
      {}, {{.client_count = 100, .calls_per_second = 200, .request_bytes = 100'000},
           {.client_count = 8, .user_count = 1, .calls_per_second = 50'000, .cpu_time = 400us}});
  EXPECT_LT(results[0].p99, 10ms);
}

TEST(OverloadSimulationTest, MaintenanceKeepsItsShareOfTheLoops) {
  const auto results = simulate_overload(
      {}, {{.client_count = 800, .user_count = 200, .calls_per_second = 30'000, .cpu_time = 400us},
           {.client_count = 32,
            .user_count = 1,
            .calls_per_second = 5000,
            .cpu_time = 400us,
            .is_maintenance = true}});
  EXPECT_GT(results[1].calls_per_second * 400e-6, 0.3);  // Of the 0.4 cores that are its share.
}

TEST(OverloadSimulationTest, BusyLoopRecoversFromAShortStall) {
  const ClientGroupModel users{.client_count = 19'000,
                               .calls_per_second = 0.9 * 4 / 33e-6,
                               .cpu_time = 18us,
                               .stall_duration = 25ms};
  EXPECT_LT(simulate_overload({}, {users}, 1200ms)[0].p99, 10ms);
}

TEST(OverloadSimulationTest, ClientsThatIgnoreCreditsAreDisconnectedOnlyUnderOverload) {
  ClientGroupModel storm{.client_count = 800,
                         .calls_per_second = 5000,
                         .reply_bytes = 2000,
                         .ignores_credits = true,
                         .start_time = 500ms};
  EXPECT_EQ(check_isolation(kGigabit, {storm})[1].disconnect_count, 0);
  storm.calls_per_second = 150'000;
  EXPECT_GT(check_isolation(kGigabit, {storm}, 20ms)[1].disconnect_count, 0);
}

}  // namespace
}  // namespace cellfs::rpc
