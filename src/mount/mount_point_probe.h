// Programs ask about every entry that they list, and a directory must not wait for the servers of
// the volumes mounted in it.
#pragma once

#include "mount/request.h"

namespace cellfs::mount {

// Whether the request's node is a mount point that must be described without its volume: one that
// was never entered, or whose server does not answer promptly.
Task<bool> is_detached_mount_point(Request& request);
// Its rights are unknown, so this refuses only W_OK, if the location database says that the target
// is read-only.
Task<Result<>> check_detached_access(Request& request, int access);

// For a call that describes the node. They have a short timeout if it is a mount point.
client::CallOptions get_probe_options(Request& request);
// Returns whether the `error` of such a call has made the node a detached mount point.
bool detach_after_error(Node& node, const Error& error);
// WorkingDirectories::check_path_walk for a call that describes the node.
Task<Result<>> probe_path_walk(Request& request);

}  // namespace cellfs::mount
