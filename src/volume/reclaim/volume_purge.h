#pragma once

#include "volume/catalog.h"
#include "volume/reclaim/volume_task_queue.h"

namespace cellfs::volume {

// Erases a removed volume. It first releases the blobs of all nodes, and records its progress in
// the volume's removal key. The keys then need not be read: whole tables are dropped, and only the
// keys that share a table with other volumes are erased singly.
VolumeTask make_purge_task(Catalog& catalog, VolumePtr volume);

}  // namespace cellfs::volume
