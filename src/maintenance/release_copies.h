// Finds the releases that read-only copies still have after a loss.
#pragma once

#include <optional>

#include "maintenance/tool.h"
#include "proto/location_admin.pb.h"

namespace cellfs::maintenance {

// A state of a read-write volume.
struct VolumePosition {
  uint64_t incarnation = 0;
  uint64_t snapshot_id = 0;  // The last snapshot that it includes.
  int64_t time_ns = 0;       // 0: unknown.
};

VolumePosition get_position(const pb::StoredCopyInfo& copy);

// By the entry alone. A restore keeps the release, so a higher incarnation can have older contents.
bool may_have_newer_release(const pb::VolumeEntry& entry, VolumePosition position);

struct ReleaseSource {
  uint64_t release = 0;
  std::vector<std::string> servers;
  pb::OpenDump::Request request;
};

// The copies with the newest release, if that is newer than `position`. Fails if such a release is
// only on partitions that are unavailable and not retired.
Task<Result<std::optional<ReleaseSource>>> find_newer_release(Tool& tool, pb::VolumeEntry entry,
                                                              VolumePosition position);

// Leaves a release in an entry of `database` only if a read-only copy has it and no read-write copy
// can report it, and makes the entry name such a copy. Fails if a registered file server is silent.
Task<Result<>> apply_surviving_releases(Tool& tool, pb::DatabaseExport& database);

}  // namespace cellfs::maintenance
