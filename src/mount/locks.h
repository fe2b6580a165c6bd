// The locks that opening and closing a file acquires and releases.
#pragma once

#include "mount/request.h"

namespace cellfs::mount {

pb::FileLock make_mapping_lock(pb::LockMode mode);

// Counts one more handle under the file's mapping lock. False if another client has that lock.
Task<Result<bool>> acquire_mapping_lock(Request& request, OpenState& state);
// Excludes every mapping lock until the handle is closed. False if a mount has one.
Task<Result<bool>> acquire_shared_mapping_lock(Request& request, uint64_t handle_id);
// The same for a lock that CreateFile has acquired.
void adopt_mapping_lock(OpenState& state);

// Releases the byte-range locks of `owner`.
Task<Result<>> release_owner_locks(OpenState& state, uint64_t owner, client::CallOptions options);
// Releases every lock that depends on the handle.
Task<Result<>> release_handle_locks(const FileHandle& handle, uint64_t handle_id);

}  // namespace cellfs::mount
