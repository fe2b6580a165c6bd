#include "maintenance/placement.h"

#include <map>
#include <random>

#include "support/testing.h"

namespace cellfs::maintenance {
namespace {

ServerSpace make_server(std::string name, uint64_t capacity_bytes,
                        const std::vector<uint64_t>& sizes) {
  ServerSpace server{.name = std::move(name), .capacity_bytes = capacity_bytes};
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
  const ServerSpace full = make_server("a", 1'000'000, sizes);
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

TEST(PlacementTest, BalanceDoesNotMerelyExchangeTheRolesOfTwoServers) {
  EXPECT_TRUE(plan_balance({make_server("a", 100, {50}), make_server("b", 100, {})}, 0.1).empty());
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
