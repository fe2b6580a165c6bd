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
  uint64_t standby_store_id = 0;  // If it is in sync. A move there only exchanges the roles.
};

// A partition, or all of a server's if `store_id` is 0.
struct StorageUnit {
  std::string name;              // The server's.
  uint64_t capacity_bytes = 0;   // Above 0.
  uint64_t available_bytes = 0;  // On its disks, which also hold snapshots and standbys.
  uint64_t used_bytes = 0;       // By volumes and read-only copies.
  std::vector<MovableVolume> volumes;
  uint64_t call_cost = 0;  // Of volumes and read-only copies.
  std::string zone = {};
  uint64_t store_id = 0;
};

struct PlannedMove {
  MovableVolume volume;
  std::string source;
  std::string target;
  uint64_t target_store_id = 0;
};

// Brings each partition's used fraction within `tolerance` of the mean, as far as the volumes'
// sizes allow, and takes what fits elsewhere off one that is still nearly full. `tolerance` is
// relative to the mean. A volume moves at most once, and large ones first.
std::vector<PlannedMove> plan_balance(std::vector<StorageUnit> partitions, double tolerance);

// One unit for each server. Those of one server must be adjacent.
std::vector<StorageUnit> merge_partitions(const std::vector<StorageUnit>& partitions);

// Turns cumulative costs into those since `earlier`. Omits servers that `earlier` lacks.
std::vector<StorageUnit> subtract_call_costs(std::vector<StorageUnit> servers,
                                             const std::vector<StorageUnit>& earlier);

// Brings each server's call_cost under the mean plus `tolerance`, as far as the volumes' costs and
// the free space allow. A volume moves at most once, and costly ones first.
std::vector<PlannedMove> plan_load_balance(std::vector<StorageUnit> servers, double tolerance);

// Spreads all volumes of `source` over `targets`. kNoSpace if one does not fit.
Result<std::vector<PlannedMove>> plan_drain(StorageUnit source, std::vector<StorageUnit> targets);

}  // namespace cellfs::maintenance
