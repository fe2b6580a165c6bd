// Permits for transfers. All partitions share them, so a volume whose disk is stalled holds none.
#pragma once

#include "fileserver/volumes/context.h"

namespace cellfs::fileserver {

// Members of a LocalVolume, which may be empty.
using CopySlots = std::vector<const StoredCopy*>;

// Waits while the disk of one of `copies` is stalled. The permit returns early if one stalls later.
Task<ScopeGuard> acquire_transfer_permit(EventLoop& loop, TaskSemaphore& permits, CopySlots copies);

}  // namespace cellfs::fileserver
