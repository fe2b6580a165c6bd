// What the client holds on servers for its open files: leases, releases, orphans and locks.
#pragma once

#include "client/state.h"

namespace cellfs::client {

// Whether the file has a lock, or had one that was lost.
bool has_lock(const VolumeState& volume, InodeId inode);
// 0 without a lock. kLockLost if the server has freed it.
Result<uint64_t> get_lock_token(const VolumeState& volume, InodeId inode);
// Also asks the server, if the hold on the lock may have lapsed.
Task<Result<>> verify_lock(ClientState& client, VolumeState& volume, InodeId inode,
                           CallOptions options);
// Waits for the result of any SetLock that is in flight for the file.
Task<Result<>> await_lock_call(ClientState& client, const VolumeState& volume, InodeId inode,
                               CallOptions options);
// Does nothing if the file's token is no longer `lock_token`.
void mark_lock_lost(const VolumeState& volume, InodeId inode, uint64_t lock_token);

// This client removed a name of the inode with keeps_orphan.
void hold_orphan(ClientState& client, VolumeState& volume, const pb::Attributes& attributes);
// Another client removed the inode's last name.
void hold_remote_orphan(ClientState& client, VolumeState& volume, InodeId inode);

// Forgets the open files of an incarnation that has ended.
void detach_open_files(VolumeState& volume);

}  // namespace cellfs::client
