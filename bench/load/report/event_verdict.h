// Judges the failures of a run's events. No I/O.
#pragma once

#include "load/check/fault_schedule.h"
#include "load/load.pb.h"

namespace cellfs::load {

// Adds a problem to `report`, which is that of all shards, for each event with a failure that no
// fault and no other event explains.
void judge_events(const Workload& workload, const FaultSchedule& faults, pb::RunReport& report);

}  // namespace cellfs::load
