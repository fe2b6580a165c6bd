// Divides the client shards of a run among its host groups.
#pragma once

#include <optional>

#include "load/workload/workload.h"

namespace cellfs::load {

struct ShardPosition {
  uint32_t index = 0;
  uint32_t count = 1;
};

// Converts a position among all client shards to one among those of `host_group`, if it is one of
// them. Each host group gets one shard, and each further shard goes to the host group with the most
// clients for each shard. A single shard runs every host group.
std::optional<ShardPosition> find_shard_position(const Workload& workload, uint32_t host_group,
                                                 ShardPosition client_shard);

}  // namespace cellfs::load
