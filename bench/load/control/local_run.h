#pragma once

#include "load/run_options.h"
#include "load/run_plan.h"

namespace cellfs::load {

// Creates and fills a cell on this machine, runs the plan on it and stops it.
Result<pb::RunReport> run_on_local_cell(RunPlan& plan, const RunOptions& options);

}  // namespace cellfs::load
