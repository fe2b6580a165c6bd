// The cell's name space: entries, mount points and the synthetic names. See docs/user/mount.md.
#pragma once

#include <fuse_lowlevel.h>

#include "mount/request.h"

namespace cellfs::mount {

// Makes a mount point stand for its target's root. Does nothing for any other node. Only entering
// a mount point resolves it, so that listing its directory contacts no other server.
Task<Result<>> resolve_mount_point(MountState& mount, NodePointer node,
                                   client::CallOptions options);

// Resolves the root from the location database alone, so that mounting needs no file server.
Task<Result<>> locate_root(MountState& mount, client::CallOptions options);

// Whether `error` of a call on the request's directory means that another client has removed it.
// The kernel retries ESTALE only once, which is too few for a directory that clients use as a lock.
Task<bool> is_removed_directory(Request& request, Error error);

// The snapshots in OldFiles, by name.
Task<Result<std::map<std::string, uint64_t>>> list_snapshots(MountState& mount, VolumeId volume,
                                                             client::CallOptions options);

void store_attributes(const MountState& mount, Node& node, const pb::Attributes& attributes);
// Releases and snapshots get no invalidations, so such a file may still have cached pages.
bool is_unreadable_immutable_file(const client::Status& status);
// Records `status` as the node's attributes, and returns their timeout.
double update_attributes(MountState& mount, Node& node, const client::Status& status);

// Counts a lookup of `child`. The entry must reach the kernel before the next suspension.
fuse_entry_param make_entry(MountState& mount, Node& directory, const std::string& name,
                            const client::Status& child, TimePoint entry_expiry);

// The kernel's node for `child`, or null.
NodePointer find_child_node(const MountState& mount, const Node& directory,
                            const client::Status& child);

// For OPEN and OPENDIR: kStale if the caller's path walk must be repeated. See PathWalkRestarts.
Result<> finish_path_walk(Request& request);
// The same for requests that also serve calls on a descriptor, such as GETATTR.
Task<Result<>> finish_path_walk_of_query(Request& request);

}  // namespace cellfs::mount
