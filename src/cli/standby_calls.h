#pragma once

#include <string>

#include "cli/context.h"

namespace cellfs::cli {

// Gives the volume a standby as SetStandby describes, and returns its server once it is in sync.
// Without --timeout, it waits as long as both servers run. kOutcomeUnknown if it stops waiting.
Task<Result<std::string>> add_standby(Context& context, pb::VolumeEntry entry, std::string server);

// Waits until the planner has given every volume a standby, but not for the fills.
Task<Result<>> wait_for_assigned_standbys(Context& context);

}  // namespace cellfs::cli
