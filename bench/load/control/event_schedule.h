// Runs a workload's events, except those on clients, and watches the servers meanwhile.
#pragma once

#include "load/control/maintenance_events.h"
#include "load/control/node_faults.h"

namespace cellfs::load {

class EventSchedule {
 public:
  // Without `cell`, node events are left to whoever controls the machines.
  EventSchedule(client::Client& client, const RunPlan& plan, ServerMonitor& monitor,
                const supervisor::LocalCell* cell, pb::RunReport& report);

  // Runs the events; undoes the faults when the clients have finished or kDrainTimeout has passed;
  // waits for the tools; and adds sampled dumps to the history.
  Task<Result<>> run_events(Completion<> clients_finished);

 private:
  Task<> run_event(uint32_t index);
  Task<> wait_for_servers();

  EventLoop& loop_;
  client::LocationClient& locations_;
  const RunPlan& plan_;
  ServerMonitor& monitor_;
  HistoryWriter history_;
  Recorder recorder_;
  MaintenanceEvents maintenance_;
  std::optional<NodeFaults> node_faults_;
  size_t running_count_ = 0;
};

}  // namespace cellfs::load
