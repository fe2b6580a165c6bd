#pragma once

#include <functional>

#include "mount/options.h"
#include "rpc/channel.h"

namespace cellfs::mount {

// Mounts the cell and serves it on the calling thread, until it is unmounted or the process gets
// SIGTERM or SIGINT. The mount is usable when `on_mounted` is called. Call it before starting any
// thread.
Result<> serve_mount(const CellConfig& cell, const rpc::Credentials& credentials,
                     const MountOptions& options, TimePoint mount_deadline,
                     const std::function<void()>& on_mounted);

}  // namespace cellfs::mount
