// The node events of a run on a local cell.
#pragma once

#include <map>

#include "load/control/server_monitor.h"
#include "supervisor/local_cell.h"

namespace cellfs::load {

class NodeFaults {
 public:
  NodeFaults(EventLoop& loop, const supervisor::LocalCell& cell, ServerMonitor& monitor);

  // Sets `node` to the node that the event resolved to.
  Task<Result<>> apply_event(const Event& event, std::string& node);
  // Resumes or starts every node that an event left paused or down.
  Task<> undo_faults();

 private:
  enum class NodeState { kRunning, kPaused, kDown };

  Task<Result<std::string>> resolve_sync_site(Action action);
  Task<Result<>> apply_action(Action action, std::string node);
  Result<> control_node(Action action, const std::string& node, NodeState& state);

  struct Node {
    NodeState state = NodeState::kRunning;  // Belongs to `thread`.
    ThreadPool thread{"node-faults", 1};    // Keeps the node's actions in order.
  };

  EventLoop& loop_;
  const supervisor::LocalCell& cell_;
  ServerMonitor& monitor_;
  std::map<std::string, Node> nodes_;
  std::string last_sync_site_;
};

}  // namespace cellfs::load
