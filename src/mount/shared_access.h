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

// For the request's node, once it is resolved. The kernel may have checked the placeholder mode of
// a mount point, or the mode that an inode had at the time of a snapshot.
Task<Result<>> check_hidden_mode(Request& request, int access);

}  // namespace cellfs::mount
