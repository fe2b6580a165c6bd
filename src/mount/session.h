#pragma once

#include <functional>

#include "mount/options.h"
#include "rpc/client/channel.h"

namespace cellfs::mount {

// Mounts the cell and serves it on the calling thread, until it is unmounted or the process gets
// SIGTERM or SIGINT. The mount is usable when `on_mounted` is called. Call it before starting any
// thread.
// With a zero `mount_deadline`, the first access locates the root.
Result<> serve_mount(const CellConfig& cell, const rpc::Credentials& credentials,
                     const MountOptions& options, TimePoint mount_deadline,
                     const std::function<void()>& on_mounted);

}  // namespace cellfs::mount
