// Relates a cached WRITE to the buffers of its system call.
//
// The kernel copies a cached write into its pages, and the WRITE only refers to those. A thread
// that applies a new size zeroes the last page beyond that size, without the inode's lock. So a
// WRITE can arrive with zeros, and only the caller's memory still has its data.
#pragma once

#include <string>

#include "mount/request.h"

namespace cellfs::mount {

// Call it for each cached WRITE of `handle`, without `call` if that is unknown. Empty if the
// WRITE's position in the call is unknown.
Task<std::optional<CachedCall>> track_cached_call(Request& request, FileHandle& handle,
                                                  ByteRange range, std::optional<WriteCall> call);

// `data` is that of the last WRITE of `call`. True if it had zeros that the caller has not written.
Task<bool> restore_zeroed_bytes(Request& request, const CachedCall& call, std::string& data);

}  // namespace cellfs::mount
