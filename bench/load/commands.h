// The commands of cellfs-load (docs/internals/load.md). They block.
#pragma once

#include "load/report/result.h"
#include "load/run_options.h"

namespace cellfs::load {

// Validates a workload file and prints its totals.
[[nodiscard]] Result<> describe_workload(const Path& workload_file);
Result<Json> run_workload(const RunOptions& options);
// Fills an existing cell ahead of its run.
[[nodiscard]] Result<> fill_existing_cell(const RunOptions& options);
// Starts at options.rate_scale, and ends when the scale is known within the factor 1 + `precision`.
Result<Json> find_capacity(const RunOptions& options, double precision);

}  // namespace cellfs::load
