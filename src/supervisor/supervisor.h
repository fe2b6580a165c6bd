#pragma once

#include "base/cell_config.h"

namespace cellfs::supervisor {

// Runs the programs that `config` has sections for, and answers the restart channel. Returns after
// it has stopped them: on SIGTERM or SIGINT, or when process `owner_pid` (unless 0) exits.
// Requires prepare_daemon().
Result<> run_supervisor(const Config& config, pid_t owner_pid);

// Creates a backup host's repository, unless it exists. Does nothing on other nodes.
Result<> initialize_repository(const Config& config);

// The same, and on a location server also creates the database of a new cell.
Result<> initialize_node(const Config& config);

// Formats a file server's empty data directories.
Result<> initialize_partitions(const Config& config);

}  // namespace cellfs::supervisor
