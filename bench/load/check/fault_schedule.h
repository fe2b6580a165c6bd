// Which nodes are faulted on purpose at which times, and so which failures are expected. No I/O.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "load/workload/workload.h"

namespace cellfs::load {

// In the workload's time.
struct Interval {
  double begin_s = 0;
  double end_s = 0;
};

// A fault lasts from its event until shortly after the `start` or `resume` that ends it. A `wipe`
// lasts until the run's end, and a fault from outside for the whole run.
class FaultSchedule {
 public:
  FaultSchedule() = default;
  // `external_nodes` has node names, "sync-site" and "all".
  FaultSchedule(const Workload& workload, const std::set<std::string>& external_nodes);

  bool is_node_faulted(std::string_view node, Interval interval) const;
  bool explains_tool_failure(Action action, Interval interval) const;
  // `server` is the last one that the operation tried, and empty if it tried none.
  bool explains_failure(const Workload& workload, const ClientGroup& group, uint32_t volume,
                        std::string_view server, Interval interval) const;

 private:
  struct Fault {
    std::string node;
    Interval interval;

    bool overlaps(Interval other) const {
      return interval.begin_s <= other.end_s && other.begin_s <= interval.end_s;
    }
  };

  bool is_any_node_faulted(Interval interval) const;
  bool is_service_interrupted(Interval interval) const;
  size_t count_faulted_file_servers(Interval interval) const;

  size_t location_server_count_ = 1;
  std::vector<Fault> faults_;
};

// Whether `nodes`, the values of --faulted-node, cover `node`.
bool is_declared_node(const std::set<std::string>& nodes, const std::string& node,
                      bool is_location_server);

}  // namespace cellfs::load
