#include "maintenance/placement.h"

#include <map>
#include <random>

#include "support/testing.h"

namespace cellfs::maintenance {
namespace {

StorageUnit make_server(std::string name, uint64_t capacity_bytes,
                        const std::vector<uint64_t>& sizes) {
  StorageUnit server{.name = std::move(name), .capacity_bytes = capacity_bytes};
  for (const uint64_t size : sizes) {
    server.volumes.push_back({.used_bytes = size});
    server.used_bytes += size;
  }
  server.available_bytes = capacity_bytes - server.used_bytes;
  return server;
}

TEST(PlacementTest, BalanceFillsANewServerInProportionToItsCapacity) {
  std::mt19937 random(1);
  std::vector<uint64_t> sizes(500);
  for (uint64_t& size : sizes) size = 1 + random() % 1000;
  const StorageUnit full = make_server("a", 1'000'000, sizes);
  std::map<std::string, double> used_bytes{{"a", full.used_bytes}, {"b", full.used_bytes}};
  for (const PlannedMove& move : plan_balance(
           {full, make_server("b", 1'000'000, sizes), make_server("c", 2'000'000, {})}, 0.1)) {
    used_bytes[move.source] -= move.volume.used_bytes;
    used_bytes[move.target] += move.volume.used_bytes;
  }
  EXPECT_NEAR(used_bytes["a"] / full.used_bytes, 0.5, 0.05);
  EXPECT_NEAR(used_bytes["b"] / full.used_bytes, 0.5, 0.05);
  EXPECT_NEAR(used_bytes["c"] / full.used_bytes, 1, 0.1);
}

StorageUnit make_loaded_server(std::string name, const std::vector<uint64_t>& call_costs) {
  StorageUnit server = make_server(std::move(name), 1000, {});
  for (const uint64_t cost : call_costs) {
    server.volumes.push_back({.id = server.volumes.size(), .used_bytes = 10, .call_cost = cost});
    server.call_cost += cost;
  }
  return server;
}

TEST(PlacementTest, LoadBalanceMovesTheOtherVolumesAwayFromAHotOne) {
  StorageUnit full = make_loaded_server("full", {});
  full.available_bytes = 105;
  const auto moves = plan_load_balance(
      {make_loaded_server("a", {900, 20, 10, 0}), full, make_loaded_server("b", {5})}, 0.1);
  ASSERT_EQ(moves.size(), 2);
  EXPECT_EQ(moves[0].volume.call_cost + moves[1].volume.call_cost, 30);
  for (const PlannedMove& move : moves) EXPECT_EQ(move.target, "b");
}

TEST(PlacementTest, LoadBalanceUsesOnlyTheCostsOfTheMeasuredInterval) {
  const std::vector earlier{make_loaded_server("a", {500, 500}), make_loaded_server("b", {0, 0})};
  const std::vector later{make_loaded_server("a", {500, 500}), make_loaded_server("b", {50, 50})};
  const auto moves = plan_load_balance(subtract_call_costs(later, earlier), 0.1);
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(moves[0].source, "b");
}

TEST(PlacementTest, BalanceDoesNotMerelyExchangeTheRolesOfTwoServers) {
  EXPECT_TRUE(plan_balance({make_server("a", 100, {50}), make_server("b", 100, {})}, 0.1).empty());
}

TEST(PlacementTest, BalanceTakesEvenEmptyVolumesOffAFullPartition) {
  StorageUnit second = make_server("a", 100, {});
  second.store_id = 2;
  const auto moves = plan_balance({make_server("a", 100, {99, 0, 0}), second}, 0.1);
  ASSERT_EQ(moves.size(), 2);
  for (const PlannedMove& move : moves) {
    EXPECT_EQ(move.volume.used_bytes, 0);
    EXPECT_EQ(move.target_store_id, 2);
  }
}

TEST(PlacementTest, BalanceExchangesRolesInsteadOfEnteringTheZoneOfTheStandby) {
  StorageUnit source = make_server("a", 100, {10, 10, 10});
  std::vector<StorageUnit> units;
  for (uint64_t store_id = 1; store_id <= 2; ++store_id)
    units.push_back({.name = "b",
                     .capacity_bytes = 100,
                     .available_bytes = 70,
                     .zone = "south",
                     .store_id = store_id});
  for (MovableVolume& volume : source.volumes) {
    volume.standby_zone = "south";
    volume.standby_store_id = 2;
  }
  units.push_back(source);
  EXPECT_EQ(plan_balance(units, 0.1).at(0).target_store_id, 2);
}

TEST(PlacementTest, DrainSpreadsEmptyVolumesAndRefusesWhatDoesNotFit) {
  const std::vector targets{make_server("b", 100, {}), make_server("c", 100, {})};
  const auto moves = get_value(plan_drain(make_server("a", 1000, {0, 0}), targets));
  EXPECT_NE(moves.at(0).target, moves.at(1).target);
  EXPECT_EQ(get_error_code(plan_drain(make_server("a", 1000, {60, 60, 60}), targets)),
            ErrorCode::kNoSpace);
}

}  // namespace
}  // namespace cellfs::maintenance
