#pragma once

#include "volume/volume_state.h"

namespace cellfs::volume {

// Reads the versions of nodes in ascending order of their keys, past the node cache. A seek in the
// tables costs as much as tens of adjacent keys, so it reads ahead while the nodes are dense.
class VersionCursor {
 public:
  explicit VersionCursor(const VolumeState& state);

  // Blocks. The versions of `node` from the one of snapshot `older` to the one of `newer`, and
  // possibly one that was created later. Both snapshots must be pinned.
  Result<std::vector<NodeVersion>> read_versions(NodeKey node, Epoch older, Epoch newer);

 private:
  const VolumeState* state_;
  store::KeyRange unread_range_;
  std::vector<store::KeyValue> page_;
  size_t next_index_ = 0;
  size_t served_node_count_ = 0;  // From page_.
};

}  // namespace cellfs::volume
