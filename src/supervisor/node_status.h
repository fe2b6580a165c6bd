// Interprets a supervisor's status, for the Prometheus endpoint and `cellfs status` alike.
#pragma once

#include "proto/control.pb.h"
#include "proto/supervisor.pb.h"

namespace cellfs::supervisor {

// "running", "frozen" and so on.
std::string get_state_label(pb::ProcessState state);

// Completes `node`, the status that the server gave or else only its name, with readiness, metrics
// and problems that follow from `supervisor`.
void add_supervisor_status(pb::ServerStatus& node, const pb::SupervisorStatus& supervisor);

}  // namespace cellfs::supervisor
