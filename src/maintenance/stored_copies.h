// The read-write and standby copies that file servers store, whatever the location database says.
#pragma once

#include <optional>

#include "maintenance/tool.h"

namespace cellfs::maintenance {

struct ServerCopy {
  std::string server;
  pb::StoredCopyInfo copy;
};

inline std::pair<uint64_t, uint64_t> get_copy_order(const ServerCopy& stored) {
  return {stored.copy.incarnation(), stored.copy.volume_version()};
}

struct CopyListing {
  std::vector<ServerCopy> copies;
  Result<> completeness;  // An error if a partition that is not retired could not be listed.
};

// Of all registered file servers.
Task<CopyListing> list_stored_copies(Tool& tool);

// The newest copy of the current and former standbys of a volume whose read-write copy is lost.
// Fails if the server or partition of either is unavailable and not retired, because a restore
// would destroy that copy when it returns.
Task<Result<std::optional<ServerCopy>>> find_standby_copy(Tool& tool, const pb::VolumeEntry& entry);

}  // namespace cellfs::maintenance
