// The checkpoint is stored twice, because without it nothing else in a store can be interpreted.
#pragma once

#include <optional>

#include "base/file.h"
#include "proto/store.pb.h"
#include "store/segment_set.h"

namespace cellfs::store {

// Covers everything in a partition's directory.
// Earlier versions are subsets. The programs of version 1 would misread hidden pages and standbys,
// and those of version 2 patches and the progress of a purge.
inline constexpr uint32_t kFormatVersion = 3;

// Returns nothing if neither copy exists.
Result<std::optional<pb::StoreCheckpoint>> read_checkpoint_file(const Path& directory);
Result<> write_checkpoint_file(const Path& directory, const pb::StoreCheckpoint& checkpoint);
std::vector<std::pair<SegmentId, int64_t>> list_live_bytes(const pb::StoreCheckpoint& checkpoint);
void set_live_bytes(pb::StoreCheckpoint& checkpoint, const std::vector<SegmentUsage>& segments);
// Reads the checkpoint from the disk, not from the page cache.
Result<> check_disk_is_readable(const Path& directory);

}  // namespace cellfs::store
