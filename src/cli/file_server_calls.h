// Calls that commands make to file servers. All require Tool::load_servers.
#pragma once

#include "cli/tool_command.h"

namespace cellfs::cli {

// So that one frozen server does not hide the answers of the others.
inline constexpr Duration kListingTimeout = 5s;

// Awaits visit(name) for `server`, or for every file server in parallel if it is empty. The error
// is kOutcomeUnknown if only some of them fail.
Task<Result<>> visit_file_servers(maintenance::Tool& tool, std::string server,
                                  std::function<Task<Result<>>(std::string)> visit);

// The read-write volume or the read-only copy on `server`.
Task<Result<pb::LocalVolume>> fetch_local_volume(maintenance::Tool& tool, std::string server,
                                                 const pb::VolumeEntry& entry,
                                                 bool is_replica = false);

}  // namespace cellfs::cli
