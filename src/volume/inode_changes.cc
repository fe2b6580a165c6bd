#include "volume/inode_changes.h"

#include <sys/stat.h>

#include "base/busy_error.h"
#include "base/write_behind_limits.h"
#include "volume/entry_tree.h"
#include "volume/file_data.h"

namespace cellfs::volume {
namespace {

// The quota on files already bounds each inode's first name and a short ACL. So a full volume's
// owner can still change most ACLs.
constexpr int kFreeAclEntryCount = 16;
constexpr uint64_t kAclEntryBytes = 16;
constexpr uint64_t kHardLinkBytes = 256;

}  // namespace

Result<pb::Node*> touch_inode(ChangeSet& changes, InodeId inode) {
  if (changes.get_metadata().has_staging()) {
    return make_error(ErrorCode::kClaimed, "volume {} is receiving a change stream",
                      changes.get_metadata().volume().id());
  }
  TRY_ASSIGN(pb::Node* const node, changes.edit_node(NodeKey::for_inode(inode)));
  if (!node->has_attributes()) return make_missing_inode_error(inode);
  node->mutable_attributes()->set_version(changes.raise_inode_version(inode));
  node->mutable_attributes()->set_change_time_ns(changes.get_time_ns());
  return node;
}

Result<pb::Attributes*> touch_contents(ChangeSet& changes, InodeId inode) {
  TRY_ASSIGN(pb::Node* const node, touch_inode(changes, inode));
  pb::Attributes* attributes = node->mutable_attributes();
  attributes->set_data_version(attributes->version());
  attributes->set_modification_time_ns(changes.get_time_ns());
  return attributes;
}

Result<pb::Node*> add_inode(ChangeSet& changes, InodeId inode, InodeId parent,
                            const NewInode& description) {
  pb::Node& node = changes.create_node(NodeKey::for_inode(inode));
  pb::Attributes& attributes = *node.mutable_attributes();
  attributes.set_inode(std::to_underlying(inode));
  attributes.set_type(description.type);
  attributes.set_mode(description.mode & ALLPERMS);
  attributes.set_owner(description.owner);
  attributes.set_group(description.group);
  attributes.set_device_number(description.device_number);
  attributes.set_link_count(description.type == pb::FILE_TYPE_DIRECTORY ? 2 : 1);
  attributes.set_access_time_ns(changes.get_time_ns());
  attributes.set_parent(std::to_underlying(parent));
  attributes.set_size(description.target.size());
  if (!description.target.empty()) attributes.mutable_target()->assign(description.target);
  TRY(touch_contents(changes, inode));

  VolumeUsage& usage = changes.get_usage();
  usage.next_inode = std::max(usage.next_inode, attributes.inode() + 1);
  ++usage.file_count;
  usage.used_bytes += get_metadata_bytes(node);
  return &node;
}

Result<> erase_inode(ChangeSet& changes, InodeId inode) {
  TRY_ASSIGN(const InodePtr node, changes.get_inode(inode));
  changes.get_usage().used_bytes -= get_metadata_bytes(*node);
  if (node->attributes().link_count() == 0) TRY(set_is_orphan(changes, inode, false));
  TRY(set_record_value(changes, RecordTable::kLocks, std::to_underlying(inode), {}));
  TRY(is_directory(*node) ? erase_all_entries(changes, inode)
                          : erase_data(changes, inode, 0, kMaxFileBytes));
  --changes.get_usage().file_count;
  return changes.erase_node(NodeKey::for_inode(inode));
}

Result<> set_record_value(ChangeSet& changes, RecordTable table, uint64_t id, std::string value) {
  const NodeKey key = NodeKey::for_record(table, id);
  if (table == RecordTable::kLocks && InodeId{id} == kVolumeLeaseInode &&
      changes.get_metadata().has_volume_lease() == value.empty()) {
    changes.edit_metadata().set_has_volume_lease(!value.empty());
  }
  if (value.empty()) return changes.erase_node(key);
  TRY_ASSIGN(pb::Node* const node, changes.edit_node(key));
  node->set_record(std::move(value));
  if (!changes.get_metadata().has_used_records())
    changes.edit_metadata().set_has_used_records(true);
  return {};
}

Result<> set_is_orphan(ChangeSet& changes, InodeId inode, bool is_orphan) {
  return set_record_value(changes, RecordTable::kOrphans, std::to_underlying(inode),
                          is_orphan ? "1" : "");
}

uint64_t get_metadata_bytes(const pb::Node& node) {
  uint64_t byte_count = node.attributes().target().size() + node.attributes().reserved_bytes();
  for (const pb::ExtendedAttribute& attribute : node.extended_attributes()) {
    if (!attribute.name().starts_with(kReservedAttributePrefix))
      byte_count += attribute.name().size() + attribute.value().size();
  }
  if (is_directory(node))
    return byte_count +
           std::max(node.acl().entries_size() - kFreeAclEntryCount, 0) * kAclEntryBytes;
  return byte_count + (std::max(node.attributes().link_count(), 1U) - 1) * kHardLinkBytes;
}

void set_link_count(ChangeSet& changes, pb::Node& node, uint32_t link_count) {
  edit_charged_metadata(changes, node,
                        [&] { node.mutable_attributes()->set_link_count(link_count); });
}

void assign_acl(ChangeSet& changes, pb::Node& node, const pb::Acl& acl) {
  edit_charged_metadata(changes, node, [&] { *node.mutable_acl() = acl; });
}

Result<> check_byte_quota(const ChangeSet& changes, uint64_t previous_bytes, uint64_t used_bytes,
                          uint64_t credited_bytes) {
  const uint64_t quota = changes.get_metadata().settings().quota_bytes();
  if (quota == 0 || used_bytes <= std::max(quota, previous_bytes) ||
      used_bytes - quota <= credited_bytes)
    return {};
  if (!changes.get_metadata().erasing_inodes().empty())
    return make_busy_error(50ms, "the quota of a deleted file is being returned");
  return make_error(ErrorCode::kQuotaExceeded, "the volume's quota of {} bytes is exhausted",
                    quota);
}

}  // namespace cellfs::volume
