// Finds a release whose only record, after a loss of the database, is on its read-only copies.
#pragma once

#include "fileserver/volumes/context.h"

namespace cellfs::fileserver {

// `volume` describes a read-write copy that knows of no release, as after a restore from a backup.
// Sets the newest release of an earlier incarnation that a read-only copy of `entry` reports.
Task<> set_surviving_release(Context& context, std::shared_ptr<const pb::VolumeEntry> entry,
                             pb::VolumeEntry& volume);

}  // namespace cellfs::fileserver
