// What tools need to know about a file server's disks.
#pragma once

#include "maintenance/tool.h"

namespace cellfs::maintenance {

// Whether all its stores are retired, so that its machine is not expected to answer.
bool is_retired(const pb::ServerEntry& server);

// Null if the volume has no store, or a retired one.
const pb::StoreEntry* find_live_store(const pb::ServerEntry* server, const pb::VolumeEntry& entry);

// Fails if the server does not answer, or if one of its partitions neither serves nor is retired.
Task<Result<>> check_partitions_serve(Tool& tool, const pb::ServerEntry& server);

}  // namespace cellfs::maintenance
