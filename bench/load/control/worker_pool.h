// The worker processes of one shard.
#pragma once

#include <vector>

#include "base/process.h"
#include "load/testbed/testbed.h"

namespace cellfs::load {

class WorkerPool {
 public:
  WorkerPool(EventLoop& loop, const RunPlan& plan) : loop_(loop), plan_(plan) {}
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool();  // Kills the workers.

  // Returns when every worker is ready. `testbed` is null for an existing cell.
  Task<Result<>> start_workers(Testbed* testbed);
  // Runs the clients from the plan's start_time, and merges their reports into `report`.
  Task<Result<>> run_clients(pb::RunReport& report);

 private:
  struct Worker {
    Path directory;
    Process process;
  };

  Result<> start_worker(const pb::WorkerTask& task, Testbed* testbed);

  EventLoop& loop_;
  const RunPlan& plan_;
  std::vector<Worker> workers_;
};

}  // namespace cellfs::load
