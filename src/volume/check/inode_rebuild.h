#pragma once

#include "volume/change_set.h"

namespace cellfs::volume {

// Creates an inode whose metadata is unknown, so that only the volume's owner has access.
Result<pb::Node*> add_private_inode(ChangeSet& changes, InodeId inode, pb::FileType type);

// Blocks. Rebuilds an inode from those of its nodes that exist. Every range of a file that may have
// had data in a missing node becomes unreadable.
Result<> rebuild_inode(ChangeSet& changes, InodeId inode);

// Blocks. Erases those of an inode's nodes that exist, and leaves the usage to a later step.
Result<> erase_all_nodes(ChangeSet& changes, InodeId inode);
// Blocks. Erases the inode that an interrupted CopyRepair has left, whose rest would read as a
// hole.
Result<> erase_incomplete_inode(const Volume& volume, const TransactionHook& guard);

// For the first commit of a repair. `snapshot` has the state before it.
Result<> begin_repair(Transaction& transaction, const SnapshotPin& snapshot);

}  // namespace cellfs::volume
