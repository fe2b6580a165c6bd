// A mount point that a restore drops would disconnect its volume at the next release.
#pragma once

#include "maintenance/release_copies.h"

namespace cellfs::maintenance {

// If the release of `entry` may be newer than the contents that were just restored, adds its mount
// points to them, with the directories that lead there. A failure is kOutcomeUnknown, meaning
// partly done.
Task<Result<>> restore_released_mount_points(Tool& tool, pb::VolumeEntry entry,
                                             VolumePosition restored);

}  // namespace cellfs::maintenance
