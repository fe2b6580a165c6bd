#pragma once

#include "fileserver/volumes/context.h"

namespace cellfs::fileserver {

// Adds the metrics and problems of the volumes and their claims. Runs on the manager's loop.
void collect_volume_status(Context& context, pb::ServerStatus& status);

using VolumeList = std::vector<const LocalVolume*>;

// Does nothing if `volumes` is empty.
void add_volume_problem(pb::ServerStatus& status, const VolumeList& volumes,
                        std::string_view condition, std::string remedy);

// Whether a write has been waiting for so long that `status` reports it.
bool is_partition_stuck(const ServedPartition* partition);

}  // namespace cellfs::fileserver
