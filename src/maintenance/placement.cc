#include "maintenance/placement.h"

#include <algorithm>
#include <map>
#include <utility>

namespace cellfs::maintenance {
namespace {

constexpr uint64_t kReservedSpaceDivisor = 10;  // Balancing load leaves this part of a disk free.

double get_used_fraction(const ServerSpace& server, uint64_t added_bytes = 0) {
  return static_cast<double>(server.used_bytes + added_bytes) / server.capacity_bytes;
}

// The server that is least full afterwards, if possible outside the standby's zone. Null if the
// volume fits nowhere.
ServerSpace* find_target(std::vector<ServerSpace>& servers, const MovableVolume& volume) {
  const auto get_rank = [&](const ServerSpace& server) {
    return std::pair(server.zone == volume.standby_zone,
                     get_used_fraction(server, volume.used_bytes));
  };
  ServerSpace* target = nullptr;
  for (ServerSpace& server : servers) {
    if (server.available_bytes <= volume.used_bytes) continue;
    if (target == nullptr || get_rank(server) < get_rank(*target)) target = &server;
  }
  return target;
}

ServerSpace* find_least_loaded(std::vector<ServerSpace>& servers, const MovableVolume& volume) {
  ServerSpace* target = nullptr;
  for (ServerSpace& server : servers) {
    if (server.available_bytes <= volume.used_bytes + server.capacity_bytes / kReservedSpaceDivisor)
      continue;
    if (target == nullptr || server.call_cost < target->call_cost) target = &server;
  }
  return target;
}

PlannedMove record_move(const MovableVolume& volume, ServerSpace& source, ServerSpace& target) {
  source.used_bytes -= volume.used_bytes;
  target.used_bytes += std::max<uint64_t>(volume.used_bytes, 1);  // Spreads empty volumes too.
  target.available_bytes -= volume.used_bytes;
  source.call_cost -= volume.call_cost;
  target.call_cost += volume.call_cost;
  return {volume, source.name, target.name};
}

uint64_t get_replica_cost(const ServerSpace& server) {
  uint64_t cost = server.call_cost;
  for (const MovableVolume& volume : server.volumes) cost -= volume.call_cost;
  return cost;
}

void sort_volumes(ServerSpace& server) {
  std::ranges::sort(server.volumes, std::greater(), &MovableVolume::used_bytes);
}

}  // namespace

std::vector<PlannedMove> plan_balance(std::vector<ServerSpace> servers, double tolerance) {
  ServerSpace total;
  for (ServerSpace& server : servers) {
    total.capacity_bytes += server.capacity_bytes;
    total.used_bytes += server.used_bytes;
    sort_volumes(server);
  }
  std::vector<PlannedMove> moves;
  if (total.used_bytes == 0) return moves;
  const double mean = get_used_fraction(total);
  const double upper_limit = mean * (1 + tolerance);
  const double lower_limit = mean * (1 - tolerance);
  std::ranges::sort(servers, std::greater(),
                    [](const ServerSpace& server) { return get_used_fraction(server); });
  for (ServerSpace& source : servers) {
    for (const MovableVolume& volume : source.volumes) {
      const double fraction = get_used_fraction(source);
      if (fraction <= mean || volume.used_bytes == 0) break;
      ServerSpace* const target = find_target(servers, volume);
      if (target == nullptr) continue;
      const double target_fraction = get_used_fraction(*target, volume.used_bytes);
      const bool is_needed = fraction > upper_limit || get_used_fraction(*target) < lower_limit;
      const bool overshoots =
          target_fraction > upper_limit &&
          static_cast<double>(source.used_bytes - volume.used_bytes) / source.capacity_bytes <
              target_fraction;
      if (is_needed && target_fraction < fraction && !overshoots) {
        moves.push_back(record_move(volume, source, *target));
      }
    }
  }
  return moves;
}

std::vector<ServerSpace> subtract_call_costs(std::vector<ServerSpace> servers,
                                             const std::vector<ServerSpace>& earlier) {
  // A lower value means that the server has restarted.
  const auto get_increase = [](uint64_t cost, uint64_t base) {
    return cost >= base ? cost - base : cost;
  };
  std::vector<ServerSpace> measured;
  for (ServerSpace& server : servers) {
    const auto base = std::ranges::find(earlier, server.name, &ServerSpace::name);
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

std::vector<PlannedMove> plan_load_balance(std::vector<ServerSpace> servers, double tolerance) {
  double mean_cost = 0;
  for (const ServerSpace& server : servers)
    mean_cost += static_cast<double>(server.call_cost) / servers.size();
  std::ranges::sort(servers, std::greater(), &ServerSpace::call_cost);
  std::vector<PlannedMove> moves;
  for (ServerSpace& source : servers) {
    std::ranges::sort(source.volumes, std::greater(), &MovableVolume::call_cost);
    for (const MovableVolume& volume : source.volumes) {
      if (source.call_cost <= mean_cost * (1 + tolerance) || volume.call_cost == 0) break;
      ServerSpace* const target = find_least_loaded(servers, volume);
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

Result<std::vector<PlannedMove>> plan_drain(ServerSpace source, std::vector<ServerSpace> targets) {
  sort_volumes(source);
  std::vector<PlannedMove> moves;
  for (const MovableVolume& volume : source.volumes) {
    ServerSpace* const target = find_target(targets, volume);
    if (target == nullptr) {
      return make_error(ErrorCode::kNoSpace, "no other server has space for volume {}",
                        volume.name);
    }
    moves.push_back(record_move(volume, source, *target));
  }
  return moves;
}

}  // namespace cellfs::maintenance
