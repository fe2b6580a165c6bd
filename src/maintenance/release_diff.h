// Compares a restored volume with its last release, with which it shares no snapshot.
#pragma once

#include "maintenance/tool.h"

namespace cellfs::maintenance {

// `listing` is the volume's difference from an empty one. Fails if either listing is incomplete,
// because a missing path would pass for a change.
Task<Result<pb::DiffVolume::Reply>> compare_with_former_release(Tool& tool, pb::VolumeEntry entry,
                                                                pb::DiffVolume::Reply listing);

}  // namespace cellfs::maintenance
