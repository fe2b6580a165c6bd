// The mount's part of --write-behind. See client/write_behind/write_behind.h.
#pragma once

#include "client/client.h"

namespace cellfs::mount {

struct MountState;
struct Node;

// These three do nothing without the option.
// For fsync and unlock: waits until all changes so far in the volume of `node` are acknowledged.
Task<Result<>> flush_backlog(MountState& mount, const Node& node, client::CallOptions options);
// Fails if changes of the open `file` were lost.
Result<> check_backlog_losses(MountState& mount, const Node& file);
size_t get_backlog_size(const MountState& mount);

// Describes the changes in failed-writes. It reads the node table before it returns.
Task<> save_lost_changes(MountState& mount, client::LostChanges loss);

}  // namespace cellfs::mount
