#pragma once

#include <memory>

#include "base/cell_config.h"
#include "base/metrics.h"
#include "rpc/server/server.h"

namespace cellfs::rpc {

// Starts a node's control channel, which has its own port, thread and descriptors. It reports the
// load of `data_server` and whatever `collector` adds, including is_ready. Both must outlive it.
Result<std::unique_ptr<Server>> start_control_server(const Config& config, Server& data_server,
                                                     StatusCollector collector);

}  // namespace cellfs::rpc
