#include "maintenance/placement.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "location_client/copy_space.h"

namespace cellfs::maintenance {
namespace {

double get_used_fraction(const StorageUnit& unit, uint64_t added_bytes = 0) {
  return static_cast<double>(unit.used_bytes + added_bytes) / unit.capacity_bytes;
}

bool is_nearly_full(const StorageUnit& unit, uint64_t added_bytes = 0) {
  return 100 * (unit.capacity_bytes - unit.available_bytes + added_bytes) >
         client::kNearlyFullPercent * unit.capacity_bytes;
}

bool is_exchange(const MovableVolume& volume, const StorageUnit& target) {
  return volume.standby_store_id != 0 && volume.standby_store_id == target.store_id;
}

// The planner's rule for the copies that it adds.
bool has_space(const StorageUnit& target, const MovableVolume& volume) {
  return is_exchange(volume, target) ||
         client::has_space_for_copy(target.capacity_bytes,
                                    target.capacity_bytes - target.available_bytes,
                                    volume.used_bytes);
}

// Among the units that `is_eligible`, the one that is least full afterwards. It prefers one that
// keeps its reserve, and then one that lets the standby stay.
StorageUnit* find_target(std::vector<StorageUnit>& units, const MovableVolume& volume,
                         auto is_eligible) {
  const auto get_rank = [&](const StorageUnit& unit) {
    return std::tuple(!has_space(unit, volume),
                      unit.zone == volume.standby_zone && !is_exchange(volume, unit),
                      get_used_fraction(unit, volume.used_bytes));
  };
  StorageUnit* target = nullptr;
  for (StorageUnit& unit : units) {
    if (is_eligible(unit) && (target == nullptr || get_rank(unit) < get_rank(*target)))
      target = &unit;
  }
  return target;
}

StorageUnit* find_least_loaded(std::vector<StorageUnit>& servers, const MovableVolume& volume) {
  StorageUnit* target = nullptr;
  for (StorageUnit& server : servers) {
    if (is_nearly_full(server, volume.used_bytes)) continue;
    if (target == nullptr || server.call_cost < target->call_cost) target = &server;
  }
  return target;
}

PlannedMove record_move(const MovableVolume& volume, StorageUnit& source, StorageUnit& target) {
  source.used_bytes -= volume.used_bytes;
  target.used_bytes += std::max<uint64_t>(volume.used_bytes, 1);  // Spreads empty volumes too.
  if (!is_exchange(volume, target)) {
    source.available_bytes =
        std::min(source.capacity_bytes, source.available_bytes + volume.used_bytes);
    target.available_bytes -= volume.used_bytes;
  }
  source.call_cost -= volume.call_cost;
  target.call_cost += volume.call_cost;
  return {volume, source.name, target.name, target.store_id};
}

uint64_t get_replica_cost(const StorageUnit& server) {
  uint64_t cost = server.call_cost;
  for (const MovableVolume& volume : server.volumes) cost -= volume.call_cost;
  return cost;
}

void sort_volumes(StorageUnit& server) {
  std::ranges::sort(server.volumes, std::greater(), &MovableVolume::used_bytes);
}

// Null if no move of `volume` brings `source` and another partition closer to `mean`.
StorageUnit* find_balancing_target(std::vector<StorageUnit>& partitions, const StorageUnit& source,
                                   const MovableVolume& volume, double mean, double tolerance) {
  const double fraction = get_used_fraction(source);
  if (fraction <= mean || volume.used_bytes == 0) return nullptr;
  const double upper_limit = mean * (1 + tolerance);
  const double remaining_fraction =
      static_cast<double>(source.used_bytes - volume.used_bytes) / source.capacity_bytes;
  return find_target(partitions, volume, [&](const StorageUnit& target) {
    const double target_fraction = get_used_fraction(target, volume.used_bytes);
    const bool is_needed =
        fraction > upper_limit || get_used_fraction(target) < mean * (1 - tolerance);
    const bool overshoots = target_fraction > upper_limit && remaining_fraction < target_fraction;
    return is_needed && target_fraction < fraction && !overshoots && has_space(target, volume);
  });
}

// Even an empty volume leaves a disk that others have filled, because it could not grow there.
StorageUnit* find_relieving_target(std::vector<StorageUnit>& partitions, const StorageUnit& source,
                                   const MovableVolume& volume) {
  if (!is_nearly_full(source)) return nullptr;
  return find_target(partitions, volume, [&](const StorageUnit& target) {
    return !is_nearly_full(target, volume.used_bytes);
  });
}

}  // namespace

std::vector<PlannedMove> plan_balance(std::vector<StorageUnit> partitions, double tolerance) {
  StorageUnit total;
  for (StorageUnit& partition : partitions) {
    total.capacity_bytes += partition.capacity_bytes;
    total.used_bytes += partition.used_bytes;
    sort_volumes(partition);
  }
  const double mean = get_used_fraction(total);
  std::ranges::sort(partitions, std::greater(),
                    [](const StorageUnit& partition) { return get_used_fraction(partition); });
  std::vector<PlannedMove> moves;
  for (StorageUnit& source : partitions) {
    for (const MovableVolume& volume : source.volumes) {
      StorageUnit* target = find_balancing_target(partitions, source, volume, mean, tolerance);
      if (target == nullptr) target = find_relieving_target(partitions, source, volume);
      if (target != nullptr) moves.push_back(record_move(volume, source, *target));
    }
  }
  return moves;
}

std::vector<StorageUnit> merge_partitions(const std::vector<StorageUnit>& partitions) {
  std::vector<StorageUnit> servers;
  for (const StorageUnit& partition : partitions) {
    if (servers.empty() || servers.back().name != partition.name)
      servers.push_back({.name = partition.name, .zone = partition.zone});
    StorageUnit& server = servers.back();
    server.capacity_bytes += partition.capacity_bytes;
    server.available_bytes += partition.available_bytes;
    server.used_bytes += partition.used_bytes;
    server.call_cost += partition.call_cost;
    server.volumes.insert(server.volumes.end(), partition.volumes.begin(), partition.volumes.end());
  }
  return servers;
}

std::vector<StorageUnit> subtract_call_costs(std::vector<StorageUnit> servers,
                                             const std::vector<StorageUnit>& earlier) {
  // A lower value means that the server has restarted.
  const auto get_increase = [](uint64_t cost, uint64_t base) {
    return cost >= base ? cost - base : cost;
  };
  std::vector<StorageUnit> measured;
  for (StorageUnit& server : servers) {
    const auto base = std::ranges::find(earlier, server.name, &StorageUnit::name);
    if (base == earlier.end()) continue;
    std::map<uint64_t, uint64_t> base_costs;
    for (const MovableVolume& volume : base->volumes) base_costs[volume.id] = volume.call_cost;
    server.call_cost = get_increase(get_replica_cost(server), get_replica_cost(*base));
    for (MovableVolume& volume : server.volumes) {
      volume.call_cost = get_increase(volume.call_cost, base_costs[volume.id]);
      server.call_cost += volume.call_cost;
    }
    measured.push_back(std::move(server));
  }
  return measured;
}

std::vector<PlannedMove> plan_load_balance(std::vector<StorageUnit> servers, double tolerance) {
  double mean_cost = 0;
  for (const StorageUnit& server : servers)
    mean_cost += static_cast<double>(server.call_cost) / servers.size();
  std::ranges::sort(servers, std::greater(), &StorageUnit::call_cost);
  std::vector<PlannedMove> moves;
  for (StorageUnit& source : servers) {
    std::ranges::sort(source.volumes, std::greater(), &MovableVolume::call_cost);
    for (const MovableVolume& volume : source.volumes) {
      if (source.call_cost <= mean_cost * (1 + tolerance) || volume.call_cost == 0) break;
      StorageUnit* const target = find_least_loaded(servers, volume);
      if (target == nullptr) continue;
      // A volume that would overload its target stays, and its neighbours move instead.
      const uint64_t target_cost = target->call_cost + volume.call_cost;
      if (target_cost <= mean_cost * (1 + tolerance) ||
          target_cost <= source.call_cost - volume.call_cost) {
        moves.push_back(record_move(volume, source, *target));
      }
    }
  }
  return moves;
}

Result<std::vector<PlannedMove>> plan_drain(StorageUnit source, std::vector<StorageUnit> targets) {
  sort_volumes(source);
  std::vector<PlannedMove> moves;
  for (const MovableVolume& volume : source.volumes) {
    StorageUnit* const target = find_target(targets, volume, [&](const StorageUnit& unit) {
      return unit.available_bytes > volume.used_bytes;
    });
    if (target == nullptr) {
      return make_error(ErrorCode::kNoSpace, "no other server has space for volume {}",
                        volume.name);
    }
    moves.push_back(record_move(volume, source, *target));
  }
  return moves;
}

}  // namespace cellfs::maintenance
