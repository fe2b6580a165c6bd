// Locks that the mount grants itself, while the server has delegated a file's locks to it.
// See client/exclusive_lease.h.
#pragma once

#include "mount/state.h"

namespace cellfs::mount {

// Whether a change of `lock` needs no call. Waits for a delegation that is ending. The result is
// valid until the next suspension.
Task<Result<bool>> is_changed_locally(OpenState& state, const pb::FileLock& lock,
                                      client::CallOptions options);

// Whether the call that acquires `lock` must request the delegation.
// If so, MappingLease::handle_delegation_reply must follow.
bool request_delegation(OpenState& state, const pb::FileLock& lock);

// Answers as the server would, or returns nothing once the locks are not delegated.
Task<Result<std::optional<pb::TestLock::Reply>>> test_local_lock(OpenState& state,
                                                                 const pb::FileLock& lock,
                                                                 Duration max_wait,
                                                                 client::CallOptions options);

// The changes that replace the server's locks by the current ones.
std::vector<pb::FileLock> list_lock_transfer(const LockState& locks);

}  // namespace cellfs::mount
