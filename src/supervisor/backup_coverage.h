// Which volumes no backup host has backed up. The alert CellfsVolumesWithoutBackup has the same
// rule.
#pragma once

#include <span>
#include <vector>

#include "proto/supervisor.pb.h"

namespace cellfs::supervisor {

// The shards of which every host's last run has omitted volumes, in ascending order. Hosts with
// different shard counts form separate sets, and the set that omits the fewest volumes counts.
std::vector<pb::ShardCoverage> find_uncovered_shards(std::span<const pb::NightlyReport> reports);

}  // namespace cellfs::supervisor
