// The read-write and standby copies that file servers store, whatever the location database says.
#pragma once

#include <compare>
#include <optional>

#include "maintenance/tool.h"
#include "proto/stream.pb.h"

namespace cellfs::maintenance {

struct ServerCopy {
  std::string server;
  pb::StoredCopyInfo copy;
};

// Orders `copy` and the snapshot of a stream. A former primary's unacknowledged commits have
// versions that its successor uses again, but a failover raises the epoch above all of its
// snapshots.
std::weak_ordering compare_with_stream(const pb::StoredCopyInfo& copy,
                                       const pb::StreamHeader& header);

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
