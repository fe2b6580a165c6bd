#pragma once

#include "location/database/commands.h"

namespace cellfs::location {

// Chooses the file server for the read-write volume of `entry` if it has none, and otherwise for a
// further read-only copy. In order of priority, it prefers a server that responds, has free space,
// is in the zone with the fewest of the volume's copies, and has the fewest volumes for its
// capacity.
Result<std::string> choose_server(const Transaction& transaction, const pb::VolumeEntry& entry);

}  // namespace cellfs::location
