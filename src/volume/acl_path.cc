#include "volume/acl_path.h"

#include <algorithm>

#include "auth/shares.h"
#include "volume/node_source.h"

namespace cellfs::volume {
namespace {

constexpr size_t kMaxCachedPathBytes = 1024;

size_t estimate_memory(const AclPath& path) {
  size_t size = 0;
  for (const DirectoryAccess& access : path)
    size += sizeof(access) + access.acl.size() * sizeof(auth::AclEntry);
  return size;
}

}  // namespace

bool is_submission(const pb::Node& inode) {
  return std::ranges::count(inode.extended_attributes(), kSubmissionAttribute,
                            &pb::ExtendedAttribute::name) > 0;
}

DirectoryAccess get_directory_access(const pb::Node& directory) {
  DirectoryAccess access{.acl = auth::get_acl_entries(directory.acl())};
  if (auth::is_private_directory(directory.attributes())) {
    access.owner = PrincipalId{directory.attributes().owner()};
    access.is_private = true;
    access.is_root = get_inode_id(directory) == kRootInode;
    access.is_submission = is_submission(directory);
  }
  return access;
}

Result<AclPath> load_acl_path(NodeSource& source, InodeId directory) {
  AclPath path;
  for (size_t depth = 0; depth <= kMaxDirectoryDepth; ++depth) {
    TRY_ASSIGN(const InodePtr inode, source.get_inode(directory));
    DirectoryAccess access = get_directory_access(*inode);
    if (path.empty() || access != path.back()) path.push_back(std::move(access));
    if (directory == kRootInode) {
      propagate_shares(path);
      return path;
    }
    directory = InodeId{inode->attributes().parent()};
  }
  return make_error(ErrorCode::kNameTooLong, "directories are nested more than {} deep",
                    kMaxDirectoryDepth);
}

void propagate_shares(AclPath& path) {
  for (size_t index = path.size(); index > 1; --index)
    auth::apply_shares(path[index - 2].acl, auth::list_passed_entries(path[index - 1].acl));
}

bool changes_acl_paths(const pb::Node* before, const pb::Node* after) {
  if (before == nullptr) return false;  // No path leads through a missing node.
  if (after == nullptr) return is_directory(*before);
  return (is_directory(*before) || is_directory(*after)) &&
         (before->attributes().parent() != after->attributes().parent() ||
          get_directory_access(*before) != get_directory_access(*after));
}

AclPathCache::Slot& AclPathCache::get_slot(const Key& key) {
  return slots_[boost::hash_value(std::tie(key.stamp, key.snapshot, key.directory)) % kSlotCount];
}

Result<AclPath> AclPathCache::get_path(const Key& key, NodeSource& source) {
  Slot& slot = get_slot(key);
  if (slot.key == key) return slot.path;
  TRY_ASSIGN(AclPath path, load_acl_path(source, key.directory));
  if (estimate_memory(path) <= kMaxCachedPathBytes) slot = {key, path};
  return path;
}

}  // namespace cellfs::volume
