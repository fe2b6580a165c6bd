// Lets several machines open one LMDB database read-only.
//
// LMDB's readers register in a shared mapping of its lock file, which only one machine can have.
// But a reader does without that file if opening it gives EROFS. That is safe while the database
// has no writer, so the reader's data file gets a shared mapping lock, which makes a writer's mmap
// fail.
#pragma once

#include "mount/request.h"

namespace cellfs::mount {

// Call it for an OPEN of `node` that another machine's mapping lock conflicts with. It fails with
// kReadOnly if `node` is the lock file of a database that the caller reads, and that has no writer.
Task<Result<>> refuse_lmdb_lock_file(Request& request, NodePointer node);

}  // namespace cellfs::mount
