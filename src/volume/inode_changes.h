// Steps that transactions, the receiver and repair share.
#pragma once

#include "volume/change_set.h"

namespace cellfs::volume {

// Gives an existing inode a new version and change time.
Result<pb::Node*> touch_inode(ChangeSet& changes, InodeId inode);
// Also a new data version and modification time.
Result<pb::Attributes*> touch_contents(ChangeSet& changes, InodeId inode);

// Creates an inode that no entry names yet, with the link count that it has once one does.
Result<pb::Node*> add_inode(ChangeSet& changes, InodeId inode, InodeId parent,
                            const NewInode& description);
// Erases an inode with its data, entries and records, but not the entries that name it.
Result<> erase_inode(ChangeSet& changes, InodeId inode);

Result<> set_record_value(ChangeSet& changes, RecordTable table, uint64_t id, std::string value);
Result<> set_is_orphan(ChangeSet& changes, InodeId inode, bool is_orphan);

// What the inode adds to used_bytes besides its data: its target, users' extended attributes,
// additional hard links, a long ACL and reserved holes.
uint64_t get_metadata_bytes(const pb::Node& node);

// Runs `edit`, which changes `node`, and keeps used_bytes equal to the sum over all inodes.
void edit_charged_metadata(ChangeSet& changes, const pb::Node& node, auto edit) {
  changes.get_usage().used_bytes -= get_metadata_bytes(node);
  edit();
  changes.get_usage().used_bytes += get_metadata_bytes(node);
}

void set_link_count(ChangeSet& changes, pb::Node& node, uint32_t link_count);
void assign_acl(ChangeSet& changes, pb::Node& node, const pb::Acl& acl);

// kQuotaExceeded if usage that grows from `previous_bytes` to `used_bytes` ends above the quota.
Result<> check_byte_quota(const ChangeSet& changes, uint64_t previous_bytes, uint64_t used_bytes,
                          uint64_t credited_bytes);

}  // namespace cellfs::volume
