#pragma once

#include "base/cell_config.h"

namespace cellfs::fileserver {

// Starts a file server that runs until the process exits. Everything that it acknowledges is
// durable and every job resumes, so it has no shutdown path apart from crash recovery: exit without
// running destructors, after a failure too.
Result<> start_file_server(const Config& config);

}  // namespace cellfs::fileserver
