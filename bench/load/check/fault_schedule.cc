#include "load/check/fault_schedule.h"

#include <algorithm>
#include <cmath>

namespace cellfs::load {
namespace {

constexpr char kAllNodes[] = "all";
// A server starts, replays its log and waits out the leases that it granted before.
constexpr double kRecoveryDurationS = 10;

}  // namespace

FaultSchedule::FaultSchedule(const Workload& workload, const std::set<std::string>& external_nodes)
    : location_server_count_(workload.location_server_count) {
  for (const std::string& node : external_nodes) faults_.push_back({node, {-INFINITY, INFINITY}});
  for (const Event& event : workload.events) {
    if (!is_node_action(event.action) || is_recovery_action(event.action)) continue;
    Interval interval{event.at_s, INFINITY};
    const Action recovery = event.action == Action::kPause ? Action::kResume : Action::kStart;
    for (const Event* later = &event; later <= &workload.events.back(); ++later) {
      if (event.action != Action::kWipe && later->action == recovery && later->node == event.node) {
        interval.end_s = std::min(interval.end_s, later->at_s + kRecoveryDurationS);
      }
    }
    faults_.push_back({event.node, interval});
  }
}

bool FaultSchedule::is_node_faulted(std::string_view node, Interval interval) const {
  return std::ranges::any_of(faults_, [&](const Fault& fault) {
    return fault.overlaps(interval) && (fault.node == node || fault.node == kAllNodes);
  });
}

bool FaultSchedule::is_any_node_faulted(Interval interval) const {
  return std::ranges::any_of(faults_, [&](const Fault& fault) { return fault.overlaps(interval); });
}

bool FaultSchedule::explains_tool_failure(Action action, Interval interval) const {
  if (is_node_action(action)) return false;
  return is_batch_action(action) ? is_service_interrupted(interval) : is_any_node_faulted(interval);
}

// Lookups, backups and checks need only one location server.
bool FaultSchedule::is_service_interrupted(Interval interval) const {
  const size_t location_fault_count = std::ranges::count_if(faults_, [&](const Fault& fault) {
    return fault.overlaps(interval) && is_location_node(fault.node);
  });
  return count_faulted_file_servers(interval) > 0 || location_fault_count >= location_server_count_;
}

bool FaultSchedule::explains_failure(const Workload& workload, const ClientGroup& group,
                                     uint32_t volume, std::string_view server,
                                     Interval interval) const {
  // A moving volume also depends on a second file server and on the location servers' majority.
  if (workload.is_event_target(Action::kMove, volume)) return is_any_node_faulted(interval);
  if (server.empty()) return is_service_interrupted(interval);
  if (!group.is_read_only) return is_node_faulted(server, interval);
  return is_node_faulted(kAllNodes, interval) ||
         count_faulted_file_servers(interval) >= workload.get_volume_group(volume).replica_count;
}

size_t FaultSchedule::count_faulted_file_servers(Interval interval) const {
  std::set<std::string_view> servers;
  for (const Fault& fault : faults_) {
    if (fault.overlaps(interval) && !is_location_node(fault.node)) servers.insert(fault.node);
  }
  return servers.size();
}

bool is_declared_node(const std::set<std::string>& nodes, const std::string& node,
                      bool is_location_server) {
  return nodes.contains(node) || nodes.contains(kAllNodes) ||
         (is_location_server && nodes.contains(std::string(kSyncSiteNode)));
}

}  // namespace cellfs::load
