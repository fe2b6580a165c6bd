#pragma once

#include "location/database_service.h"

namespace cellfs::location {

// Creates the root volume of a new cell as soon as the file server `server` has registered. Returns
// once the cell has had any volume. Runs on the state machine's loop.
Task<> create_root_volume(Consensus& consensus, StateMachine& state_machine,
                          DatabaseService& service, std::string server, bool is_protected);

}  // namespace cellfs::location
