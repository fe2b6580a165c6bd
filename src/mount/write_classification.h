// Finds what FUSE does not tell about a WRITE: whether it appends, and whether it is only a part of
// its system call.
#pragma once

#include "mount/request.h"
#include "mount/write_queue.h"

namespace cellfs::mount {

struct KernelWrite {
  ByteRange range;
  int flags = 0;           // Of the descriptor.
  bool is_direct = false;  // It bypasses the page cache.
  bool is_at_end = false;  // The kernel may have had the size range.start.
};

struct WriteClass {
  bool is_append = false;
  WriteMode mode;
  std::optional<CachedCall> cached_call;              // Only if the WRITE may have been zeroed.
  std::optional<UnfinishedAppend> unfinished_append;  // Without its handle_id.
};

// Call it for the parts of an append in their order.
Task<WriteClass> classify_write(Request& request, FileHandle& handle, KernelWrite write);

}  // namespace cellfs::mount
