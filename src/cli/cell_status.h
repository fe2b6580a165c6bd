// Collects the state of a whole cell for `cellfs status`.
#pragma once

#include <map>

#include "cli/context.h"
#include "cli/zone_warning.h"
#include "proto/control.pb.h"
#include "proto/placement.pb.h"
#include "proto/supervisor.pb.h"

namespace cellfs::cli {

// Leaves `cellfs status` time to start and print within 2 s.
inline constexpr Duration kStatusTimeout = 1500ms;

struct NodeStatus {
  std::string state;  // A process state, "not_ready" or "unreachable".
  bool has_server_answered = false;
  pb::ServerStatus status;  // With the supervisor's metrics and problems.
  pb::SupervisorStatus supervisor;
};

struct CellStatus {
  // True if the location database has a majority and a root volume, and every node serves.
  bool is_ready() const;
  // kTimeout, with the cause, unless it is ready and every volume has the copies that it should
  // have, where it should have them. Only then can a further server restart without an outage.
  Result<> check_protection() const;

  std::map<std::string, NodeStatus> nodes;
  std::vector<std::string> location_members;
  CellZones zones;
  Result<> majority;
  bool lacks_root_volume = false;
  std::optional<pb::ListJobs::Reply> jobs;  // The first page.
  Result<pb::GetProtectionStatus::Reply> protection;
};

// The value of `metric_name` with the label `state`.
uint64_t count_volumes(const pb::ServerStatus& status, std::string_view state,
                       std::string_view metric_name = "cellfs_volumes");

// Asks every node at once: those in [[servers]] and those that the location database knows. Returns
// at `deadline` at the latest, and fails only if the caller's token is refused.
Task<Result<CellStatus>> collect_cell_status(Context& context, TimePoint deadline);
// Repeats that until the cell is ready and protected, or until `deadline`. Returns the last status.
Task<Result<CellStatus>> wait_for_protection(Context& context, TimePoint deadline);

}  // namespace cellfs::cli
