// Keeps an LMDB database to writers on one machine, or to readers on any number.
//
// LMDB's lock file holds mutexes, whose waiters no other machine can wake. So one machine at a time
// may open it, under an exclusive mapping lock. A reader elsewhere does without that file if
// opening it gives EROFS. That is safe while the database has no writer, so the reader's data file
// gets a shared mapping lock, and a writer's needs an exclusive one.
#pragma once

#include "mount/request.h"

namespace cellfs::mount {

// Call it for each new handle, which it closes if it fails.
Task<Result<>> lock_lmdb_file(Request& request, uint64_t handle_id);

}  // namespace cellfs::mount
