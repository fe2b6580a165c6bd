#pragma once

#include <optional>
#include <string>
#include <vector>

#include "location/database/commands.h"

namespace cellfs::location {

// Whether `server` accepts copies, and can spare `byte_count` bytes for one that the cell adds by
// itself.
bool can_store_copy(const pb::ServerEntry& server, uint64_t byte_count);

// Chooses the file server for the read-write volume of `entry` if it has none, and otherwise for a
// further read-only copy. In order of priority, it prefers a server that responds, has free space,
// is in the zone with the fewest of the volume's copies, is not busy, and has the fewest volumes
// for its capacity.
Result<std::string> choose_server(const Transaction& transaction, const pb::VolumeEntry& entry);

struct StandbyRequirements {
  std::vector<std::string> failed_servers;  // Tried after all others, in this order.
  std::optional<uint64_t> byte_count;       // Excludes the servers that cannot spare it.
};

// The same for a standby, on neither the volume's server nor its current standby's. It prefers
// another zone than the volume's, and spreads the standbys of one server over all others.
Result<std::string> choose_standby_server(const Transaction& transaction,
                                          const pb::VolumeEntry& entry,
                                          const StandbyRequirements& requirements = {});
// A server for a standby that is in its volume's zone, if a usable one in another zone exists.
std::optional<std::string> choose_standby_in_other_zone(const Transaction& transaction,
                                                        const pb::VolumeEntry& entry);

}  // namespace cellfs::location
