// The operations of a Transaction on names.
#include "auth/acl_operations.h"
#include "base/quota.h"
#include "volume/deferred_erasure.h"
#include "volume/entry_tree.h"
#include "volume/inode_changes.h"
#include "volume/transaction.h"

namespace cellfs::volume {
namespace {

// Bounds the walk that keeps a directory from being moved into itself.
constexpr size_t kMaxRenameDepth = 65'536;

Result<> validate_name(std::string_view name) {
  if (name.empty() || name == "." || name == ".." || name.contains('/') || name.contains('\0')) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a valid file name", name);
  }
  return {};
}

Result<> validate_new_inode(const NewInode& inode) {
  if (!pb::FileType_IsValid(inode.type) || inode.type == pb::FILE_TYPE_UNSPECIFIED) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a file type",
                      std::to_underlying(inode.type));
  }
  if (inode.target.size() > kMaxSymlinkBytes) {
    return make_error(ErrorCode::kNameTooLong, "the target has {} bytes; the limit is {}",
                      inode.target.size(), kMaxSymlinkBytes);
  }
  const bool needs_target =
      inode.type == pb::FILE_TYPE_SYMLINK || inode.type == pb::FILE_TYPE_MOUNT_POINT;
  if (needs_target == inode.target.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "symlinks and mount points need a target, and other types take none");
  }
  return {};
}

Result<InodePtr> get_existing_child(Transaction& transaction, InodeId directory,
                                    std::string_view name) {
  TRY_ASSIGN(LookupResult result, transaction.lookup(directory, name));
  if (!result.child) return make_error(ErrorCode::kNotFound, "'{}' does not exist", name);
  return std::move(result.child);
}

// Returns the directory.
Result<InodePtr> check_new_name(Transaction& transaction, InodeId directory,
                                std::string_view name) {
  TRY_ASSIGN(LookupResult result, transaction.lookup(directory, name));
  if (result.child) return make_error(ErrorCode::kExists, "'{}' already exists", name);
  TRY(validate_name(name));
  TRY(transaction.get_change_set().check_space(store::SpaceUse::kData));
  return std::move(result.directory);
}

Result<> add_name(ChangeSet& changes, InodeId directory, std::string_view name,
                  const Inode& child) {
  TRY_ASSIGN(pb::Attributes* const attributes, touch_contents(changes, directory));
  if (is_directory(child)) attributes->set_link_count(attributes->link_count() + 1);
  return put_entry(changes, directory,
                   {std::string(name), get_inode_id(child), child.attributes().type()});
}

Result<> erase_name(ChangeSet& changes, InodeId directory, std::string_view name,
                    const Inode& child) {
  TRY_ASSIGN(pb::Attributes* const attributes, touch_contents(changes, directory));
  if (is_directory(child)) attributes->set_link_count(attributes->link_count() - 1);
  return erase_entry(changes, directory, name);
}

Result<> check_not_within(Transaction& transaction, InodeId directory, InodeId moved_directory) {
  TRY_ASSIGN(const bool is_within, transaction.is_within_tree(directory, moved_directory));
  if (!is_within) return {};
  return make_error(ErrorCode::kInvalidArgument, "a directory cannot be moved into itself");
}

Result<size_t> get_depth(ChangeSet& changes, InodeId directory) {
  size_t depth = 0;
  for (; directory != kRootInode && depth <= kMaxDirectoryDepth; ++depth) {
    TRY_ASSIGN(const InodePtr inode, changes.get_directory(directory));
    directory = InodeId{inode->attributes().parent()};
  }
  return depth;
}

// Nothing below kMaxDirectoryDepth is accessible. The check reads the whole moved tree, so it is
// left out at the depths of ordinary renames.
Result<> check_moved_depth(ChangeSet& changes, InodeId new_parent, const Inode& moved_directory) {
  constexpr size_t kMaxUncheckedDepth = 64;
  TRY_ASSIGN(const size_t parent_depth, get_depth(changes, new_parent));
  if (parent_depth < kMaxUncheckedDepth) return {};
  TRY_ASSIGN(const size_t old_depth, get_depth(changes, get_inode_id(moved_directory)));
  if (parent_depth < old_depth) return {};
  if (changes.get_read_mode() != ReadMode::kBlocking) return store::make_would_block_error();
  std::vector<std::pair<InodeId, size_t>> pending{
      {get_inode_id(moved_directory), parent_depth + 1}};
  while (!pending.empty()) {
    const auto [directory, depth] = pending.back();
    pending.pop_back();
    if (depth > kMaxDirectoryDepth) {
      return make_error(ErrorCode::kNameTooLong, "directories would be nested more than {} deep",
                        kMaxDirectoryDepth);
    }
    TRY_ASSIGN(const InodePtr inode, changes.get_directory(directory));
    TRY_ASSIGN(const std::vector<Entry> entries, list_entries(changes, inode, {}, SIZE_MAX));
    for (const Entry& entry : entries) {
      if (entry.type == pb::FILE_TYPE_DIRECTORY) pending.emplace_back(entry.inode, depth + 1);
    }
  }
  return {};
}

// Gives a new name to an inode whose old name was erased.
Result<> add_moved_name(ChangeSet& changes, InodeId directory, std::string_view name,
                        InodeId inode) {
  TRY_ASSIGN(pb::Node* const child, touch_inode(changes, inode));
  if (is_directory(*child) || child->attributes().link_count() == 1) {
    child->mutable_attributes()->set_parent(std::to_underlying(directory));
  }
  return add_name(changes, directory, name, *child);
}

}  // namespace

Result<LookupResult> Transaction::lookup(InodeId directory, std::string_view name) {
  TRY_ASSIGN(InodePtr inode, changes_.get_directory(directory));
  TRY_ASSIGN(InodePtr child, changes_.get_child(inode, name));
  return LookupResult{std::move(inode), std::move(child)};
}

Result<std::optional<Entry>> Transaction::find_first_entry(InodeId directory) {
  TRY_ASSIGN(const InodePtr inode, changes_.get_directory(directory));
  TRY_ASSIGN(std::vector<Entry> entries, list_entries(changes_, inode, "", 1));
  return entries.empty() ? std::nullopt : std::optional(std::move(entries.front()));
}

Result<bool> Transaction::is_within_tree(InodeId directory, InodeId ancestor) {
  for (size_t depth = 0; directory != ancestor; ++depth) {
    if (directory == kRootInode) return false;
    if (depth == kMaxRenameDepth) {
      return make_error(ErrorCode::kTooLarge, "the target is more than {} directories deep",
                        kMaxRenameDepth);
    }
    TRY_ASSIGN(const InodePtr inode, changes_.get_directory(directory));
    directory = InodeId{inode->attributes().parent()};
  }
  return true;
}

Result<> Transaction::create_root(const NewInode& root, const pb::Acl& acl) {
  if (get_usage().file_count > 0)
    return make_error(ErrorCode::kExists, "the volume already has a root directory");
  const NewInode directory{pb::FILE_TYPE_DIRECTORY, root.mode, root.owner, root.group, {}};
  TRY_ASSIGN(pb::Node* const node, add_inode(changes_, kRootInode, kRootInode, directory));
  assign_acl(changes_, *node, acl);
  return {};
}

Result<InodeId> Transaction::create_inode(InodeId directory, std::string_view name,
                                          const NewInode& inode) {
  TRY(validate_new_inode(inode));
  TRY_ASSIGN(const InodePtr parent, check_new_name(*this, directory, name));
  const uint64_t quota = get_file_quota(get_metadata().settings());
  if (quota != 0 && get_usage().file_count >= quota &&
      get_usage().file_count - quota >= credit_.file_count) {
    return make_error(ErrorCode::kQuotaExceeded, "the volume's quota of {} files is exhausted",
                      quota);
  }
  const uint64_t previous_bytes = get_usage().used_bytes;
  const InodeId id =
      inode.reserved_inode != InodeId{} ? inode.reserved_inode : InodeId{get_usage().next_inode};
  TRY_ASSIGN(pb::Node* const child, add_inode(changes_, id, directory, inode));
  if (is_directory(*child)) assign_acl(changes_, *child, auth::inherit_acl(parent->acl()));
  TRY(check_byte_quota(changes_, previous_bytes, get_usage().used_bytes, credit_.byte_count));
  TRY(add_name(changes_, directory, name, *child));
  return id;
}

Result<> Transaction::link_inode(InodeId inode, InodeId directory, std::string_view name,
                                 bool accepts_orphan) {
  TRY(check_new_name(*this, directory, name));
  TRY_ASSIGN(pb::Node* const child, touch_inode(changes_, inode));
  const uint32_t link_count = child->attributes().link_count();
  if (is_directory(*child))
    return make_error(ErrorCode::kNotPermitted, "a directory cannot have a hard link");
  if (link_count == 0 && !accepts_orphan)
    return make_error(ErrorCode::kNotFound, "inode {} was removed", std::to_underlying(inode));
  if (link_count == 0) TRY(set_is_orphan(changes_, inode, false));
  if (link_count >= kMaxLinkCount) {
    return make_error(ErrorCode::kTooManyLinks, "the file has the maximum of {} links",
                      kMaxLinkCount);
  }
  const uint64_t previous_bytes = get_usage().used_bytes;
  set_link_count(changes_, *child, link_count + 1);
  TRY(check_byte_quota(changes_, previous_bytes, get_usage().used_bytes, credit_.byte_count));
  return add_name(changes_, directory, name, *child);
}

Result<> Transaction::remove_entry(InodeId directory, std::string_view name, bool is_directory,
                                   bool keeps_orphan) {
  TRY_ASSIGN(const InodePtr child, get_existing_child(*this, directory, name));
  if (volume::is_directory(*child)) {
    if (!is_directory) return make_error(ErrorCode::kIsDirectory, "'{}' is a directory", name);
    if (!child->entries().empty())
      return make_error(ErrorCode::kNotEmpty, "directory '{}' is not empty", name);
  } else if (is_directory) {
    return make_error(ErrorCode::kNotDirectory, "'{}' is not a directory", name);
  }
  TRY(changes_.check_removal_space(*child));
  TRY(erase_name(changes_, directory, name, *child));

  const InodeId inode = get_inode_id(*child);
  const uint32_t link_count = is_directory ? 0 : child->attributes().link_count() - 1;
  if (link_count == 0) {
    if (!keeps_orphan || child->attributes().type() != pb::FILE_TYPE_REGULAR)
      return delete_inode(changes_, inode);
    TRY(set_is_orphan(changes_, inode, true));
  }
  TRY_ASSIGN(pb::Node* const node, touch_inode(changes_, inode));
  set_link_count(changes_, *node, link_count);
  return {};
}

Result<> Transaction::rename_entry(const Rename& rename) {
  const auto& [source_directory, source_name, target_directory, target_name, mode, keeps_orphan] =
      rename;
  if (!pb::RenameMode_IsValid(mode))
    return make_error(ErrorCode::kInvalidArgument, "{} is not a rename mode",
                      std::to_underlying(mode));
  TRY_ASSIGN(const InodePtr source, get_existing_child(*this, source_directory, source_name));
  TRY_ASSIGN(const LookupResult target_lookup, lookup(target_directory, target_name));
  TRY(validate_name(target_name));
  const InodePtr& target = target_lookup.child;
  const bool is_exchange = mode == pb::RENAME_MODE_EXCHANGE;
  if (!target && is_exchange)
    return make_error(ErrorCode::kNotFound, "'{}' does not exist", target_name);
  if (target && mode == pb::RENAME_MODE_NO_REPLACE)
    return make_error(ErrorCode::kExists, "'{}' already exists", target_name);
  if (target && get_inode_id(*target) == get_inode_id(*source)) return {};
  if (source_directory != target_directory) {
    if (is_directory(*source)) {
      TRY(check_not_within(*this, target_directory, get_inode_id(*source)));
      TRY(check_moved_depth(changes_, target_directory, *source));
    }
    if (is_exchange && is_directory(*target)) {
      TRY(check_not_within(*this, source_directory, get_inode_id(*target)));
      TRY(check_moved_depth(changes_, source_directory, *target));
    }
  }

  if (target && !is_exchange) {
    TRY(remove_entry(target_directory, target_name, is_directory(*source), keeps_orphan));
  } else {
    TRY(changes_.check_space(store::SpaceUse::kMetadata));
  }
  TRY(erase_name(changes_, source_directory, source_name, *source));
  if (is_exchange) {
    TRY(erase_name(changes_, target_directory, target_name, *target));
    TRY(add_moved_name(changes_, source_directory, source_name, get_inode_id(*target)));
  }
  return add_moved_name(changes_, target_directory, target_name, get_inode_id(*source));
}

Result<> Transaction::delete_orphan(InodeId inode) {
  TRY_ASSIGN(const NodePtr node, changes_.get_node(NodeKey::for_inode(inode)));
  if (!node || node->attributes().link_count() > 0) return {};
  TRY(touch_inode(changes_, inode));
  return delete_inode(changes_, inode);
}

}  // namespace cellfs::volume
