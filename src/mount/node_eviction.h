// Bounds the daemon's memory for nodes, which the kernel otherwise keeps until it runs short.
#pragma once

#include <cstddef>

#include "base/task.h"

namespace cellfs::mount {

struct MountState;

// Above this count, listings create no nodes, and eviction starts. A node takes about 700 bytes.
inline constexpr size_t kMaxNodeCount = 150'000;

// Asks the kernel to forget the least recently looked up nodes. It keeps those that are in use.
// Ends at shutdown, or when the kernel refuses. See journal/mount-memory.md.
Task<> run_node_eviction(MountState& mount, int device);

}  // namespace cellfs::mount
