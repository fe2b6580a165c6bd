// Moves blobs, in every version of the node that owns them. The caller holds the history mutex.
#pragma once

#include "volume/change_set.h"

namespace cellfs::volume {

struct Relocation {
  std::vector<NodeVersion> versions;                       // Of one node, oldest first.
  std::map<store::BlobPointer, store::BlobPointer> moves;  // From old to new.
};

// Blocks. Every version of a node.
Result<std::vector<NodeVersion>> load_all_versions(const VolumeState& state, NodeKey key);

// Returns false, and changes nothing, if an affected live version was replaced since it was loaded.
Result<bool> apply_relocation(ChangeSet& changes, const Relocation& relocation);

}  // namespace cellfs::volume
