#pragma once

#include "base/clock.h"
#include "base/file.h"

namespace cellfs::maintenance {

// flock(2) with LOCK_SH or LOCK_EX. Blocks. After `timeout` it fails with kLocked, which names the
// holders on this machine, and `file` has no lock.
[[nodiscard]] Result<> wait_for_lock(const File& file, int operation, Duration timeout);

}  // namespace cellfs::maintenance
