#pragma once

#include "volume/change_set.h"

namespace cellfs::volume {

// Creates an inode whose metadata is unknown, so that only the volume's owner has access.
Result<pb::Node*> add_private_inode(ChangeSet& changes, InodeId inode, pb::FileType type);

// Blocks. Rebuilds an inode from those of its nodes that exist. Every range of a file that may have
// had data in a missing node becomes unreadable.
Result<> rebuild_inode(ChangeSet& changes, InodeId inode);

}  // namespace cellfs::volume
