// Refuses a new name that differs from an existing one only in case.
#pragma once

#include "location/database/database.h"

namespace cellfs::location {

// Runs on the sync site before `command` is logged. It is no rule of the state machine, so that
// members of other releases, and replays of their logs, have the same results.
Result<> check_name_conflicts(const Database& database, const pb::Command& command);

}  // namespace cellfs::location
