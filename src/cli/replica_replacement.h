#pragma once

#include <string>

#include "maintenance/tool.h"

namespace cellfs::cli {

// Replaces the volume's read-only copy on `server`, and returns the new copy's server. The old copy
// stays until the new one has the current release. A repeated call continues an interrupted one.
Task<Result<std::string>> replace_replica(maintenance::Tool& tool, pb::VolumeEntry entry,
                                          std::string server);

}  // namespace cellfs::cli
