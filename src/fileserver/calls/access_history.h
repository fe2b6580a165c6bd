// Remembers the owner, mode and parent that an inode last had, if they differ from a snapshot's.
// Without it, deleting or replacing a file that was made private would reopen its old versions.
// Restores use it too, and the last ACLs of removed directories. Its size is bounded: see
// journal/private-modes.md.
#pragma once

#include <optional>

#include "fileserver/calls/access.h"
#include "volume/transaction.h"

namespace cellfs::fileserver {

// Does nothing unless a snapshot has the inode.
Result<> record_access_change(volume::Transaction& transaction, const pb::Attributes& attributes);

// Call it before `directory` is removed. Does nothing if it has the ACL that a new one would
// inherit.
Result<> record_last_acl(volume::Transaction& transaction, const volume::Inode& directory);

struct AccessChange {
  std::optional<pb::Attributes> attributes;  // Nothing if no change is recorded.
  std::optional<pb::Acl> acl;                // From record_last_acl.
  bool may_be_dropped = false;               // The history has overflowed since the snapshot.
};

// The inode's last change after `snapshot`.
Result<AccessChange> find_access_change(InodeSource& live, InodeId inode, SnapshotId snapshot);

}  // namespace cellfs::fileserver
