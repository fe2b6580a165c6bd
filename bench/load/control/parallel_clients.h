// Bulk work on a cell, from several threads.
#pragma once

#include <functional>

#include "client/client.h"
#include "load/run_plan.h"

namespace cellfs::load {

client::Client make_administrator_client(EventLoop& loop, const RunPlan& plan);

// Runs `work` on a thread for each of several CPUs, with an administrator's uncached client.
// Blocks, and returns the first error.
[[nodiscard]] Result<> run_on_parallel_clients(
    const RunPlan& plan, const std::function<Task<Result<>>(client::Client&)>& work);

}  // namespace cellfs::load
