#include "volume/types.h"

#include <algorithm>

namespace cellfs::volume {

const pb::Snapshot* find_snapshot(const pb::VolumeMetadata& metadata, SnapshotId id) {
  for (const pb::Snapshot& snapshot : metadata.snapshots()) {
    if (SnapshotId{snapshot.id()} == id) return &snapshot;
  }
  return nullptr;
}

const pb::Snapshot* find_snapshot(const pb::VolumeMetadata& metadata, std::string_view label) {
  for (const pb::Snapshot& snapshot : metadata.snapshots()) {
    if (std::ranges::count(snapshot.labels(), label) > 0) return &snapshot;
  }
  return nullptr;
}

}  // namespace cellfs::volume
