// The mode checks of a shared mount that the kernel cannot make, because it does not know the mode.
// Each succeeds at once on a mount that is not shared.
#pragma once

#include "mount/request.h"

namespace cellfs::mount {

// Applies the mode of `attributes` to the caller, as the kernel does. `access`: R_OK, W_OK, X_OK.
Result<> check_mode(const Request& request, const pb::Attributes& attributes, int access);

// For GETATTR: whether the kernel is about to check the mode of an unresolved mount point. stat
// keeps the placeholder, so that listing a directory of homes contacts none of their servers.
Task<bool> needs_real_mode(Request& request);

// The kernel compares the caller of chmod with the owner that it has, without a request. So the
// entry of such a mount point is not cached, and a LOOKUP for chmod gets the owner of its volume.
bool has_placeholder_owner(const MountState& mount, const Node& node);
Task<> fill_real_owner(Request& request, NodePointer child, fuse_entry_param& entry);

// For these two, the kernel may have used an owner or entry from before another client's change.
Task<Result<>> check_owner(Request& request);
// If the sticky bit applies, returns the inode that `name` must still have, or 0 if it is missing.
Task<Result<std::optional<InodeId>>> check_sticky_bit(Request& request,
                                                      const client::Status& directory,
                                                      const std::string& name);

// For the request's node, once it is resolved. The kernel may have checked the placeholder mode of
// a mount point, or the mode that an inode had at the time of a snapshot.
Task<Result<>> check_hidden_mode(Request& request, int access);

}  // namespace cellfs::mount
