// The write-back of shared mappings, and the writes to other files that their pages publish.
//
// A program such as SQLite locks a mapped file exclusively, writes to other files, and then
// describes those writes in the mapping. Such a *dependent* write is stored before the mapped page,
// and only while the lock is held. So neither a lost connection nor a lost lock leaves one of the
// two without the other.
#pragma once

#include <string>

#include "mount/request.h"

namespace cellfs::mount {

// Queues the pages of a WRITE with FUSE_WRITE_CACHE, or gives them to FailedWrites.
Task<Result<>> write_mapped_pages(Request& request, const FileHandle& handle, uint64_t offset,
                                  std::string data);

// Call it before a write of the process with `lock_owner` enters the queue of `file`.
void record_write_dependencies(OpenState& file, uint64_t lock_owner);
// Call it once `locked_file` has no exclusive lock in its HeldLocks, before the server learns that.
Task<> end_write_dependencies(OpenState& locked_file);

}  // namespace cellfs::mount
