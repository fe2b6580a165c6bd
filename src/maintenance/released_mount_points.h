// A mount point that a restore drops would disconnect its volume at the next release.
#pragma once

#include "client/path.h"
#include "maintenance/release_copies.h"
#include "proto/stream.pb.h"

namespace cellfs::maintenance {

// The position of a dump in the history of `volume_id`. That of another volume precedes all others.
VolumePosition get_position(const pb::StreamHeader& dump, uint64_t volume_id);

// If the release of `entry` may be newer than the contents that were just restored, adds its mount
// points to them, with the directories that lead there. A failure is kOutcomeUnknown, meaning
// partly done. If `top` has a name, only that directory was restored.
Task<Result<>> restore_released_mount_points(Tool& tool, pb::VolumeEntry entry,
                                             VolumePosition restored,
                                             client::EntryAddress top = {});

}  // namespace cellfs::maintenance
