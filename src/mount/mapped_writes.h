// The write-back of shared mappings.
//
// A program such as SQLite locks a mapped file exclusively, writes to other files, and then
// describes those writes in the mapping. So they are stored before the mapped page. See
// dependent_changes.h.
#pragma once

#include <string>

#include "mount/request.h"

namespace cellfs::mount {

// Queues the pages of a WRITE with FUSE_WRITE_CACHE, or gives them to FailedWrites.
Task<Result<>> write_mapped_pages(Request& request, const FileHandle& handle, uint64_t offset,
                                  std::string data);

}  // namespace cellfs::mount
