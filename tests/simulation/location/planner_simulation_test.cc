#include <gmock/gmock.h>

#include "simulation/location/simulated_cell.h"
#include "support/simulation.h"

namespace cellfs::location {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

bool is_in_one_zone(const pb::VolumeEntry& entry) {
  return entry.server()[0] == entry.standby().server()[0];
}

class PlannerTest : public testing::Test {
 protected:
  explicit PlannerTest(SimulatedCell::Options options = {}) : cell_(options) {
    EXPECT_TRUE(cell_.run_until_protected(5min));
  }
  ~PlannerTest() override { EXPECT_THAT(cell_.get_violations(), IsEmpty()); }

  size_t count_copies(size_t index) const {
    return cell_.count_primaries(index) + cell_.count_standbys(index);
  }
  size_t count_unprotected() const {
    return cell_.count_volumes([](const auto& entry) { return !entry.standby().is_in_sync(); });
  }
  void fill_disk(size_t index, uint64_t percent) {
    SimulatedCell::Server& server = cell_.get_server(index);
    server.foreign_bytes =
        SimulatedCell::Options().capacity_bytes / 100 * percent - cell_.compute_used_bytes(server);
  }
  void expect_no_further_steps() {
    const size_t step_count = cell_.get_step_count();
    cell_.run_for(5min);
    EXPECT_EQ(cell_.get_step_count(), step_count);
  }

  SimulatedCell cell_;
};

TEST_F(PlannerTest, SurvivorsShareTheRebuildOfALostServerInOneCommit) {
  std::map<size_t, size_t> counts = {
      {2, count_copies(2)}, {4, count_copies(4)}, {6, count_copies(6)}};
  const size_t commit_count = cell_.get_commit_count();
  cell_.kill_server(0);
  cell_.run_for(5s);
  cell_.change_sync_site();
  cell_.run_for(8s);
  EXPECT_EQ(count_copies(0), 0);
  EXPECT_LE(cell_.get_commit_count(), commit_count + 2);  // The second is for read-only copies.
  for (const auto& [index, count] : counts) EXPECT_GE(count_copies(index), count + 5);
  EXPECT_TRUE(cell_.run_until_protected(2min));
  expect_no_further_steps();
}

TEST_F(PlannerTest, ReturningServerCancelsTheUnfinishedRebuilds) {
  const size_t copy_count = count_copies(0);
  const size_t full_copy_count = cell_.get_full_copy_count();
  cell_.kill_server(0);
  cell_.run_for(12s);
  ASSERT_EQ(count_copies(0), 0);
  cell_.start_server(0);
  EXPECT_TRUE(cell_.run_until_protected(5s));
  const size_t rebuilt_count = cell_.get_full_copy_count() - full_copy_count;
  EXPECT_LT(rebuilt_count, copy_count / 4);
  EXPECT_GE(count_copies(0), copy_count - rebuilt_count);
}

TEST_F(PlannerTest, ServerThatKeepsFailingDoesNotCancelTheRebuildsForEver) {
  for (int count = 0; count < 6; ++count) {
    cell_.kill_server(0);
    cell_.run_for(13s);
    cell_.start_server(0);
    cell_.run_for(3s);
  }
  EXPECT_EQ(count_copies(0), 0);
}

TEST_F(PlannerTest, CopiesSeparateAgainAfterTheOutageOfAZone) {
  for (const size_t index : {0, 2, 4, 6}) cell_.kill_server(index);
  cell_.run_for(5min);
  EXPECT_EQ(count_unprotected(), 0);
  for (const size_t index : {0, 2, 4, 6}) cell_.start_server(index);
  cell_.run_for(20s);
  cell_.change_sync_site();
  EXPECT_TRUE(cell_.run_until_protected(5min));
  EXPECT_EQ(cell_.count_volumes(is_in_one_zone), 0);
  expect_no_further_steps();
}

TEST_F(PlannerTest, ServersOfAZoneThatBootOneByOneShareItsStandbys) {
  for (const size_t index : {0, 2, 4, 6}) cell_.kill_server(index);
  cell_.run_for(5min);
  for (const size_t index : {0, 2, 4}) {
    cell_.start_server(index);
    cell_.run_for(30s);
  }
  cell_.run_for(10min);
  EXPECT_EQ(cell_.count_volumes(is_in_one_zone), 0);
  EXPECT_LT(cell_.count_standbys(0), 2 * cell_.count_standbys(4));
  expect_no_further_steps();
}

TEST(PlannerSimulationTest, SmallCopiesLeaveTheirZoneAlsoForNearlyFullDisks) {
  SimulatedCell cell({.capacity_bytes = 10'000 * SimulatedCell::kVolumeBytes});
  for (const size_t index : {0, 2, 4, 6}) {
    cell.get_server(index).foreign_bytes = 9'100 * SimulatedCell::kVolumeBytes;
    cell.kill_server(index);
  }
  cell.run_for(5min);
  for (const size_t index : {0, 2, 4, 6}) cell.start_server(index);
  cell.run_for(5min);
  EXPECT_EQ(cell.count_volumes(is_in_one_zone), 0);
}

TEST_F(PlannerTest, PlannedStopCopiesNothingAndTheVolumesReturn) {
  const std::pair counts(cell_.count_primaries(0), cell_.count_standbys(0));
  const size_t full_copy_count = cell_.get_full_copy_count();
  cell_.stop_server(0);
  cell_.run_for(2 * SimulatedCell::kTick);
  EXPECT_EQ(cell_.count_primaries(0), 0);
  cell_.run_for(29min);
  cell_.change_sync_site();
  cell_.start_server(0);
  EXPECT_TRUE(cell_.run_until_protected(10s));
  EXPECT_EQ(std::pair(cell_.count_primaries(0), cell_.count_standbys(0)), counts);
  EXPECT_EQ(cell_.get_full_copy_count(), full_copy_count);
}

TEST_F(PlannerTest, PlannedStopHandsNothingToAFullDisk) {
  const size_t primary_count = cell_.count_primaries(1);
  fill_disk(1, 99);
  cell_.run_for(1s);
  cell_.stop_server(0);
  cell_.run_for(3s);
  EXPECT_EQ(cell_.count_primaries(1), primary_count);
  EXPECT_GT(cell_.count_primaries(3), primary_count);
}

TEST_F(PlannerTest, PlannedStopBecomesALossAfterThirtyMinutes) {
  const size_t primary_count = cell_.count_primaries(0);
  cell_.stop_server(0);
  cell_.run_for(30min + 15s);
  EXPECT_EQ(count_copies(0), 0);
  cell_.run_for(2min);
  cell_.start_server(0);
  cell_.run_for(5min);
  EXPECT_EQ(cell_.count_primaries(0), primary_count);
}

TEST_F(PlannerTest, SlowDiskOrLinkLosesItsCopies) {
  cell_.get_server(0).write_latency = 500ms;
  cell_.get_server(1).link_latency = 200ms;
  cell_.run_for(5min);
  EXPECT_EQ(count_copies(0) + count_copies(1), 0);
  EXPECT_EQ(count_unprotected(), 0);
  expect_no_further_steps();
  cell_.get_server(0).write_latency = 1ms;
  cell_.run_for(2min);
  EXPECT_FALSE(cell_.get_database().get_server("a0").stores(0).is_slow());
  EXPECT_TRUE(cell_.get_database().get_server("b1").has_slow_link());
}

TEST_F(PlannerTest, NeitherOverloadNorOlderHardwareIsSlow) {
  cell_.get_server(0).link_latency = 200ms;
  cell_.get_server(0).is_saturated = true;
  cell_.get_server(1).write_latency = 30ms;
  expect_no_further_steps();
  for (size_t index = 0; index < 8; ++index) cell_.get_server(index).write_latency = 500ms;
  expect_no_further_steps();
}

TEST_F(PlannerTest, FailingHandoverIsRepeatedLessAndLessOften) {
  const size_t step_count = cell_.get_step_count();
  cell_.get_server(0).write_latency = 500ms;
  cell_.get_server(0).fails_handovers = true;
  cell_.run_for(10min);
  EXPECT_LT(cell_.get_step_count() - step_count, 15 * cell_.count_primaries(0));
}

TEST_F(PlannerTest, StandbyThatItsPrimaryCannotReachIsReplaced) {
  cell_.get_server(0).unreachable_peers = {"b1", "b3", "b5", "b7"};
  cell_.run_for(5min);
  EXPECT_EQ(count_unprotected(), 0);
  expect_no_further_steps();
  cell_.get_server(0).unreachable_peers.clear();
  EXPECT_TRUE(cell_.run_until_protected(15min));
}

TEST_F(PlannerTest, MoveOfAStandbyChoosesAgainWhenItsTargetFails) {
  cell_.set_draining(0, true);
  cell_.run_for(SimulatedCell::kTick);
  cell_.stop_server(2);
  cell_.run_for(3min);
  EXPECT_EQ(cell_.count_standbys(0), 0);
}

TEST_F(PlannerTest, RebuildAvoidsFullDisks) {
  const size_t standby_count = cell_.count_standbys(2);
  fill_disk(2, 99);
  cell_.kill_server(0);
  cell_.run_for(13s);
  EXPECT_EQ(count_copies(0), 0);
  EXPECT_LE(cell_.count_standbys(2), standby_count);
}

TEST_F(PlannerTest, StandbysLeaveAFullDiskOnlyForOneWithRoom) {
  for (const size_t index : {2, 4, 6}) fill_disk(index, 85);
  fill_disk(0, 92);
  expect_no_further_steps();
  cell_.get_server(2).foreign_bytes = 0;
  cell_.run_for(5min);
  const SimulatedCell::Server& server = cell_.get_server(0);
  EXPECT_LT(cell_.compute_used_bytes(server), 180 * SimulatedCell::kVolumeBytes);
  EXPECT_GT(cell_.count_standbys(0), 0);
  expect_no_further_steps();
}

// Shows that the checks can fail: servers of 0.5.0 cannot fill a second standby.
TEST(PlannerSimulationTest, DetectsAStandbyThatIsGivenUpEarly) {
  SimulatedCell cell({.fills_next_standby = false});
  ASSERT_TRUE(cell.run_until_protected(5min));
  cell.set_draining(0, true);
  EXPECT_TRUE(cell.run_until_protected(5min));
  EXPECT_THAT(cell.get_violations(), ElementsAre("gave up a standby that was in sync"));
}

void inject_fault(SimulatedCell& cell, std::mt19937& random, size_t server_count) {
  const size_t index = random() % server_count;
  SimulatedCell::Server& server = cell.get_server(index);
  const bool is_faulty = random() % 3 == 0;
  switch (random() % 12) {
    case 0:
      return cell.kill_server(index);
    case 1:
      return cell.stop_server(index);
    case 2:
      for (size_t other = index % 2; other < server_count; other += 2)
        is_faulty ? cell.kill_server(other) : cell.start_server(other);
      return;
    case 3:
      server.write_latency = is_faulty ? 500ms : 1ms;
      return;
    case 4:
      server.link_latency = is_faulty ? 200ms : 1ms;
      return;
    case 5:
      server.unreachable_peers = {cell.get_server(random() % server_count).name};
      return;
    case 6:
      return cell.set_draining(index, is_faulty);
    case 7:
      return cell.change_sync_site();
    case 8:
      server.fails_handovers = is_faulty;
      return cell.set_commit_faults(is_faulty);
    default:
      return cell.start_server(index, /*has_empty_disk=*/is_faulty);
  }
}

TEST(PlannerSimulationTest, RestoresThePolicyAfterRandomFaultsAndThenRests) {
  run_seeds(15, [](uint64_t seed) {
    std::mt19937 random(seed);
    const size_t server_count = 3 + random() % 6;
    SimulatedCell cell({.server_count = server_count, .volume_count = 40, .seed = unsigned(seed)});
    for (int count = 0; count < 80; ++count) {
      cell.run_for(random() % 30 * SimulatedCell::kTick);
      inject_fault(cell, random, server_count);
    }
    for (size_t index = 0; index < server_count; ++index) cell.kill_server(index);
    for (size_t index = 0; index < server_count; ++index) {
      SimulatedCell::Server& server = cell.get_server(index);
      server = {.name = server.name,
                .store_id = server.store_id,
                .is_up = false,
                .copies = server.copies};
      cell.start_server(index);
      cell.set_draining(index, false);
    }
    cell.run_for(70min);  // The longest probation.
    EXPECT_TRUE(cell.run_until_protected(5min));
    const size_t step_count = cell.get_step_count();
    cell.run_for(2min);
    EXPECT_EQ(cell.get_step_count(), step_count);
    EXPECT_EQ(cell.count_volumes([](const pb::VolumeEntry& entry) {
      return !entry.standby().is_in_sync() || is_in_one_zone(entry) || entry.replicas_size() > 2 ||
             entry.has_job();
    }),
              0);
    EXPECT_THAT(cell.get_violations(), IsEmpty());
  });
}

}  // namespace
}  // namespace cellfs::location
