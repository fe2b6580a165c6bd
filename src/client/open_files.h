// What the client holds on servers for its open files: leases, releases, orphans and locks.
#pragma once

#include "client/state.h"

namespace cellfs::client {

inline constexpr Duration kInitialHoldDuration = 20s;

// Whether the file has a lock, or had one that was lost.
bool has_lock(const VolumeState& volume, InodeId inode);
// 0 without a lock. kLockLost if the server has freed it.
Result<uint64_t> get_lock_token(const VolumeState& volume, InodeId inode);
// Also asks the server, if the hold on the lock may have lapsed.
Task<Result<>> verify_lock(ClientState& client, VolumeState& volume, InodeId inode,
                           CallOptions options);
// Waits for the result of any unlock that is in flight for the file. A write must not wait for a
// lock, which may be parked: the server would not see a cycle through that write.
Task<Result<>> await_unlock_call(ClientState& client, const VolumeState& volume, InodeId inode,
                                 CallOptions options);
// Does nothing if the file's token is no longer `lock_token`.
void mark_lock_lost(const VolumeState& volume, InodeId inode, uint64_t lock_token);

// The inode has no name. If it is open, asks the server to keep it.
void hold_orphan(ClientState& client, VolumeState& volume, InodeId inode);
// `payload` is a pb::QueryOpenFiles::Request.
void answer_open_file_query(ClientState& client, std::string_view payload);
// `payload` is a pb::RecallLease::Request.
void handle_lease_recall(ClientState& client, std::string_view payload);

// Forgets the open files of an incarnation that has ended.
void detach_open_files(VolumeState& volume);

}  // namespace cellfs::client
