#include "maintenance/placement.h"

#include <algorithm>

namespace cellfs::maintenance {
namespace {

double get_used_fraction(const ServerSpace& server, uint64_t added_bytes = 0) {
  return static_cast<double>(server.used_bytes + added_bytes) / server.capacity_bytes;
}

// The server that is least full afterwards, or null if the volume fits nowhere.
ServerSpace* find_target(std::vector<ServerSpace>& servers, const MovableVolume& volume) {
  ServerSpace* target = nullptr;
  for (ServerSpace& server : servers) {
    if (server.available_bytes <= volume.used_bytes) continue;
    if (target == nullptr || get_used_fraction(server, volume.used_bytes) <
                                 get_used_fraction(*target, volume.used_bytes)) {
      target = &server;
    }
  }
  return target;
}

PlannedMove record_move(const MovableVolume& volume, ServerSpace& source, ServerSpace& target) {
  source.used_bytes -= volume.used_bytes;
  target.used_bytes += std::max<uint64_t>(volume.used_bytes, 1);  // Spreads empty volumes too.
  target.available_bytes -= volume.used_bytes;
  return {volume, source.name, target.name};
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
