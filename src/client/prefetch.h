// Filling the memory cache with data ahead of reads, from servers and from the disk cache. Failures
// are ignored: the read that needs the result then makes its own call.
#pragma once

#include <span>

#include "client/state.h"

namespace cellfs::client {

inline constexpr Duration kPrefetchTimeout = 10s;
inline constexpr size_t kInodesPerCall = 256;

// Whether other users wait for the volume's server, or it has recently refused a call.
bool is_overloaded(const VolumeState& volume, TimePoint now);

// As in VolumeState::prefetches. Reads of `keys` can await `fetch` while it runs.
using PrefetchKey = std::pair<InodeId, uint64_t>;
Task<> run_prefetch(VolumeState& volume, std::vector<PrefetchKey> keys, Task<> fetch);
Task<> await_prefetch(ClientState& client, const VolumeState& volume, PrefetchKey key,
                      const CallOptions& options);

// Removes the first of `files`, and fetches those in one call whose data neither cache has. Returns
// the number of bytes.
Task<size_t> prefetch_next_files(ClientState& client, VolumeState& volume,
                                 std::span<InodeId>& files);

// Caches the statuses of `inodes`, and the data of files of at most `max_data_bytes`.
Task<> fetch_statuses(ClientState& client, VolumeState& volume, std::vector<InodeId> inodes,
                      size_t max_data_bytes);

// After all of a volume's callbacks have ended, gets them back in bulk.
void start_revalidation(ClientState& client, VolumeState& volume);

// Before every read: keeps calls in flight ahead of a sequential reader.
void start_read_ahead(ClientState& client, VolumeState& volume, InodeId inode, uint64_t offset,
                      size_t length, const CallOptions& options);

// Before every read: credits the prefetch budget if this is the first read of a small file. If it
// returns true, the caller reports the end of the read to the budget.
bool record_small_file_read(ClientState& client, const VolumeState& volume, InodeId inode);

// After a read missed the cache: waits for read-ahead, loads the range from the disk cache, or
// fetches a small file together with the next ones in its directory.
Task<> prefetch_data(ClientState& client, VolumeState& volume, InodeId inode, uint64_t offset,
                     size_t length, const CallOptions& options);

}  // namespace cellfs::client
