#pragma once

#include "base/cell_config.h"

namespace cellfs::fileserver {

// Serves until a stop signal, and returns once the clients' callbacks are recalled. Everything that
// it acknowledged is durable and every job resumes, so its threads are never stopped: exit without
// running destructors, after a failure too.
Result<> run_file_server(const Config& config);

// Creates a store in each configured data directory that has none.
Result<> initialize_file_server(const Config& config);

}  // namespace cellfs::fileserver
