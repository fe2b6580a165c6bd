// Rebuilds a lost read-write volume from its remaining copies.
#pragma once

#include "maintenance/restore.h"

namespace cellfs::maintenance {

// Each of `source_servers` has the same contents under `request`. Data that one cannot read comes
// from another, and the report counts what none of them can read.
Task<Result<RestoreReport>> promote_volume(Tool& tool, pb::VolumeEntry entry, std::string server,
                                           std::vector<std::string> source_servers,
                                           pb::OpenDump::Request request,
                                           std::optional<ServerCopy> standby);

}  // namespace cellfs::maintenance
