#include "load/workload/host_groups.h"

#include <algorithm>
#include <cmath>

namespace cellfs::load {

std::optional<ShardPosition> find_shard_position(const Workload& workload, uint32_t host_group,
                                                 ShardPosition client_shard) {
  if (client_shard.count == 1) return client_shard;
  struct Allocation {
    double client_count = 0;
    uint32_t shard_count = 0;

    double get_clients_per_shard() const {
      return shard_count == 0 ? INFINITY : client_count / shard_count;
    }
  };
  std::vector<Allocation> allocations(workload.host_groups.size());
  for (const ClientGroup& group : workload.client_groups) {
    allocations[group.host_group].client_count += group.count;
  }
  std::optional<uint32_t> index;
  for (uint32_t shard = 0; shard < client_shard.count; ++shard) {
    Allocation& next =
        *std::ranges::max_element(allocations, {}, &Allocation::get_clients_per_shard);
    if (shard == client_shard.index && &next == &allocations[host_group]) index = next.shard_count;
    ++next.shard_count;
  }
  if (!index) return std::nullopt;
  return ShardPosition{*index, allocations[host_group].shard_count};
}

}  // namespace cellfs::load
