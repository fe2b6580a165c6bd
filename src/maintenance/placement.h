// Plans which volumes to move. No I/O.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace cellfs::maintenance {

struct MovableVolume {
  uint64_t id = 0;
  std::string name;
  uint64_t used_bytes = 0;
  uint64_t call_cost = 0;                        // See placement.proto.
  std::optional<std::string> standby_zone = {};  // A move into it would replace the standby too.
};

struct ServerSpace {
  std::string name;
  uint64_t capacity_bytes = 0;   // Above 0.
  uint64_t available_bytes = 0;  // On its disks, which also hold snapshots.
  uint64_t used_bytes = 0;       // By volumes and read-only copies.
  std::vector<MovableVolume> volumes;
  uint64_t call_cost = 0;  // Of volumes and read-only copies.
  std::string zone = {};
};

struct PlannedMove {
  MovableVolume volume;
  std::string source;
  std::string target;
};

// Brings each server's used fraction within `tolerance` of the mean, as far as the volumes' sizes
// allow. `tolerance` is relative to the mean. A volume moves at most once, and large ones first.
std::vector<PlannedMove> plan_balance(std::vector<ServerSpace> servers, double tolerance);

// Turns cumulative costs into those since `earlier`. Omits servers that `earlier` lacks.
std::vector<ServerSpace> subtract_call_costs(std::vector<ServerSpace> servers,
                                             const std::vector<ServerSpace>& earlier);

// Brings each server's call_cost under the mean plus `tolerance`, as far as the volumes' costs and
// the free space allow. A volume moves at most once, and costly ones first.
std::vector<PlannedMove> plan_load_balance(std::vector<ServerSpace> servers, double tolerance);

// Spreads all volumes of `source` over `targets`. kNoSpace if one does not fit.
Result<std::vector<PlannedMove>> plan_drain(ServerSpace source, std::vector<ServerSpace> targets);

}  // namespace cellfs::maintenance
