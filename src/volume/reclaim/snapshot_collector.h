#pragma once

#include "volume/reclaim/volume_task_queue.h"

namespace cellfs::volume {

// Whether a snapshot is deleted, or is kept at most by a pin or by a staged stream.
bool may_have_unreferenced_snapshots(const pb::VolumeMetadata& metadata);

// Moves the snapshots without a label or pin to deleted_snapshot_ids, and then erases the node
// versions that no snapshot shows any more. Its steps need the history mutex.
VolumeTask make_snapshot_deletion_task(VolumePtr volume);

}  // namespace cellfs::volume
