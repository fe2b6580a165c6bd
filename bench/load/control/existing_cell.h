// Driving an existing cell, from one machine or from many.
#pragma once

#include "load/run_options.h"
#include "load/run_plan.h"

namespace cellfs::load {

// Fills the cell, and stores the manifest in it for the shards.
[[nodiscard]] Result<> fill_and_publish(RunPlan& plan, const RunOptions& options);

// Runs one shard. Shard 0 first fills the cell, unless that is done.
Result<pb::RunReport> run_on_existing_cell(RunPlan& plan, const RunOptions& options);

}  // namespace cellfs::load
