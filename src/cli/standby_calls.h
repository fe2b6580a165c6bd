#pragma once

#include <string>

#include "cli/context.h"

namespace cellfs::cli {

// Gives the volume a standby as SetStandby describes, and returns its server once it is in sync.
// Without --timeout, it waits as long as both servers run. kOutcomeUnknown if it stops waiting.
Task<Result<std::string>> add_standby(Context& context, pb::VolumeEntry entry, std::string server);

// Gives a standby to each volume without one, and does not wait for the fills.
Task<Result<>> add_missing_standbys(Context& context);

}  // namespace cellfs::cli
