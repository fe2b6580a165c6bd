// The use of an evicted standby for a volume with damaged structure.
#pragma once

#include <optional>

#include "maintenance/stored_copies.h"
#include "maintenance/tool.h"

namespace cellfs::maintenance {

struct RepairSource {
  pb::VolumeEntry entry;
  ServerCopy standby;
  std::optional<pb::StoredCopyInfo> primary;  // Only if it has every commit of `standby`.
};

// Nothing if the volume has no evicted standby. Fails while one may exist but does not answer,
// because a repair without it would lose names. Requires Tool::load_servers.
Task<Result<std::optional<RepairSource>>> find_repair_source(Tool& tool, VolumeId id);

// Returns false if the standby lacks a change or a snapshot. Otherwise it replaces the volume,
// whose damaged contents become a removed volume.
Task<Result<bool>> restore_from_current_standby(Tool& tool, const RepairSource& source);

}  // namespace cellfs::maintenance
