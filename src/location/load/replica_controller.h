#pragma once

#include "location/database_service.h"
#include "location/load/replica_policy.h"

namespace cellfs::location {

// While this member is the sync site, commits the changes of a ReplicaPolicy as `identity`. Runs on
// the state machine's loop, and never returns.
Task<> control_temporary_replicas(Consensus& consensus, StateMachine& state_machine,
                                  DatabaseService& service, auth::Identity identity,
                                  ReplicaPolicy::Options options);

}  // namespace cellfs::location
