#include "load/control/node_faults.h"

#include <csignal>

namespace cellfs::load {
namespace {

constexpr Duration kElectionTimeout = 5s;

}  // namespace

NodeFaults::NodeFaults(EventLoop& loop, const supervisor::LocalCell& cell, ServerMonitor& monitor)
    : loop_(loop), cell_(cell), monitor_(monitor) {}

Task<Result<>> NodeFaults::apply_event(const Event& event, std::string& node) {
  node = event.node;
  if (node == kSyncSiteNode) {
    CO_TRY_ASSIGN(node, co_await resolve_sync_site(event.action));
  }
  co_return co_await apply_action(event.action, node);
}

Task<> NodeFaults::undo_faults() {
  // A node that does not return counts as an unexpected exit, so the errors add nothing.
  for (const Action action : {Action::kResume, Action::kStart}) {
    for (const auto& [name, node] : nodes_) std::ignore = co_await apply_action(action, name);
  }
}

Task<Result<std::string>> NodeFaults::resolve_sync_site(Action action) {
  if (is_recovery_action(action)) {
    if (!last_sync_site_.empty()) co_return last_sync_site_;
    co_return make_error(ErrorCode::kNotFound, "no earlier event has hit the sync site");
  }
  const TimePoint deadline = Clock::now() + kElectionTimeout;
  while (Clock::now() < deadline) {
    if (const auto node = monitor_.find_sync_site()) {
      monitor_.set_faulted(*node, true);  // The next event must not resolve to it again.
      co_return last_sync_site_ = *node;
    }
    co_await loop_.sleep_for(10ms);
  }
  co_return make_error(ErrorCode::kNoMajority, "the cell has no sync site");
}

Task<Result<>> NodeFaults::apply_action(Action action, std::string node) {
  Node& entry = nodes_[node];
  co_return co_await run_on_pool(loop_, entry.thread,
                                 [&] { return control_node(action, node, entry.state); });
}

Result<> NodeFaults::control_node(Action action, const std::string& node, NodeState& state) {
  if (is_recovery_action(action)) {
    if (state != (action == Action::kResume ? NodeState::kPaused : NodeState::kDown)) return {};
    state = NodeState::kRunning;
    const Result<> result =
        action == Action::kResume ? cell_.signal_node(node, SIGCONT) : cell_.start_node(node);
    monitor_.set_faulted(node, false);
    return result;
  }
  monitor_.set_faulted(node, true);
  if (action == Action::kPause) {
    if (state == NodeState::kRunning) state = NodeState::kPaused;
    return cell_.signal_node(node, SIGSTOP);
  }
  state = NodeState::kDown;
  if (action == Action::kStop) return cell_.stop_node(node);
  return action == Action::kWipe ? cell_.wipe_node(node) : cell_.kill_node(node);
}

}  // namespace cellfs::load
