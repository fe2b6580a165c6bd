// Replaces a volume with damaged structure by an evicted standby that lacks none of its changes.
#pragma once

#include <optional>

#include "maintenance/tool.h"

namespace cellfs::maintenance {

// Returns the standby's server, or nothing if there is no such standby. The damaged contents become
// a removed volume. Requires Tool::load_servers.
Task<Result<std::optional<std::string>>> restore_from_current_standby(Tool& tool, VolumeId id);

}  // namespace cellfs::maintenance
