// Repairs one read-write volume.
#pragma once

#include "maintenance/repository.h"
#include "maintenance/tool.h"

namespace cellfs::maintenance {

struct RepairReport {
  std::vector<std::string> actions;
  pb::CheckResult remaining_damage;
};

// Rebuilds the structure, and offers the server replacement data from `repository` (optional) and
// from the other copies. The data is fetched before the claim is taken, so the volume serves
// meanwhile and no location call happens under the claim.
Task<Result<RepairReport>> repair_volume(Tool& tool, const Repository* repository,
                                         std::string server, pb::LocalVolume volume,
                                         pb::CheckResult damage);

// How long to wait for a server to read `byte_count` at its minimum maintenance share.
inline Duration get_scan_timeout(uint64_t byte_count) { return 2min + byte_count / (1 << 20) * 1s; }

// The server itself ends a check that makes no progress.
inline constexpr Duration kCheckTimeout = 24h;

}  // namespace cellfs::maintenance
