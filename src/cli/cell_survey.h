// Collects the state of a whole cell for `cellfs status`.
#pragma once

#include <map>

#include "cli/context.h"
#include "cli/zone_warning.h"
#include "proto/control.pb.h"
#include "proto/supervisor.pb.h"

namespace cellfs::cli {

struct SurveyedNode {
  std::string state;  // A process state, "not_ready" or "unreachable".
  bool has_server_answered = false;
  pb::ServerStatus status;  // With the supervisor's metrics and problems.
  pb::SupervisorStatus supervisor;
};

struct CellSurvey {
  // True if the location database has a majority and a root volume, and every node serves.
  bool is_ready() const;

  std::map<std::string, SurveyedNode> nodes;
  std::vector<std::string> location_members;
  CellZones zones;
  Result<> majority;
  bool lacks_root_volume = false;
  std::optional<pb::ListJobs::Reply> jobs;  // The first page.
};

// Asks every node at once: those in [[servers]] and those that the location database knows. Returns
// at `deadline` at the latest, and fails only if the caller's token is refused.
Task<Result<CellSurvey>> survey_cell(Context& context, TimePoint deadline);

}  // namespace cellfs::cli
