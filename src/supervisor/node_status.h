// Interprets a supervisor's status, for the Prometheus endpoint and `cellfs status` alike.
#pragma once

#include "proto/control.pb.h"
#include "proto/supervisor.pb.h"

namespace cellfs::supervisor {

// "running", "frozen" and so on.
std::string get_state_label(pb::ProcessState state);

// Completes `node`, which is empty if the server gave no status, with readiness, metrics
// and problems that follow from `supervisor`. In a remedy, NODE stands for the node's name.
void add_supervisor_status(pb::ServerStatus& node, const pb::SupervisorStatus& supervisor);

}  // namespace cellfs::supervisor
