// The links and disks of a local cell, as --network and --disk select them.
#pragma once

#include "load/run_options.h"
#include "load/run_plan.h"
#include "load/testbed/network.h"
#include "load/testbed/slow_disk.h"
#include "supervisor/local_cell.h"

namespace cellfs::load {

// Blocking, and used only by the creating thread. It must outlive the cell's processes.
class Testbed {
 public:
  // Sets the hosts of the nodes in `cell`. The router may take some of `shared_cpus` for itself.
  static Result<Testbed> create(const RunPlan& plan, const RunOptions& options,
                                supervisor::LocalCellOptions& cell, std::vector<int>& shared_cpus);

  // Assigns a worker process to the next of its host group's hosts.
  Result<Launcher> assign_client_host(uint32_t host_group);

  // The limits hold only while the clients run, so that the fill and the verification are fast.
  [[nodiscard]] Result<> apply_limits();
  [[nodiscard]] Result<> remove_limits();

 private:
  std::unique_ptr<Network> network_;  // Null for loopback.
  std::vector<std::unique_ptr<SlowDisk>> disks_;
  HostOptions client_host_;
  size_t hosts_per_group_ = 0;
  std::map<uint32_t, size_t> worker_counts_;  // By host group.
};

}  // namespace cellfs::load
