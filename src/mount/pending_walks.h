// Waits for the path walks that a switch of releases affects. See path_walk_restarts.h.
#pragma once

#include "base/clock.h"
#include "base/ids.h"
#include "base/task.h"

namespace cellfs::mount {

struct MountState;

// Before a switch: the kernel would not repeat those walks again. The wait ends at `deadline`.
Task<> await_repeated_walks(MountState& mount, VolumeId volume, TimePoint deadline);

// After a switch: keeps it recent for as long as an earlier walk may be stalled.
Task<> watch_stalled_walks(MountState& mount);

}  // namespace cellfs::mount
