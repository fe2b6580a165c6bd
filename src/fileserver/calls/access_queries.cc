// Reads that tell how access has changed since a snapshot.
#include <ranges>

#include "auth/acl_operations.h"
#include "auth/shares.h"
#include "fileserver/calls/access_history.h"
#include "fileserver/calls/reads.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kMaxSelectedInodeCount = 256;

bool is_private(const pb::Attributes& attributes) {
  return auth::is_private_file(attributes) || auth::is_private_directory(attributes);
}

// Finds the inodes of a snapshot whose copy would give access that has ended, or never existed.
class RestrictionFinder {
 public:
  explicit RestrictionFinder(ReadContext& context)
      : context_(context), live_(*context.view.copy, context.mode, volume::kLiveView) {}

  // Ignores a directory that is closed to the caller, who can restore nothing there.
  Result<> set_target(InodeId directory, bool is_merge) {
    TRY_ASSIGN(const volume::InodePtr inode, find_inode(live_.get_reader(), directory));
    if (!inode || !is_directory(*inode)) return {};
    TRY_ASSIGN(const auth::Rights rights,
               AccessChecker(context_.call.get_identity(), live_).get_rights(*inode));
    if ((rights & auth::kLookupRight) == 0) return {};
    target_ = directory;
    is_merge_ = is_merge;
    return {};
  }

  Result<bool> is_restricted(InodeId inode) {
    TRY_ASSIGN(const volume::InodePtr former, find_inode(context_.get_reader(), inode));
    if (!former) return false;
    TRY_ASSIGN(const auth::Rights rights, context_.access.get_rights(*former));
    if (rights == 0) return false;
    TRY_ASSIGN(const AccessChange last, find_last_state(inode));
    const pb::Attributes& attributes = last.attributes ? *last.attributes : former->attributes();
    if (is_private(attributes)) return true;
    if (inode == kRootInode) return false;
    const InodeId last_parent{attributes.parent()};
    const bool is_moved =
        last_parent != get_parent(*former) || (is_merge_ && last_parent != target_);
    const bool is_closed = last.may_be_dropped || (last.acl && adds_denial(*former, *last.acl));
    if (!is_moved && !is_closed) return false;

    TRY_ASSIGN(const InodeId target, target_ ? *target_ : find_existing_ancestor(*former));
    TRY_ASSIGN(const volume::AclPath path, live_.get_acl_path(target));
    if (!admits_other_principal(path)) return false;
    if (is_closed) return true;
    TRY_ASSIGN(const auto last_path, find_last_path(last_parent));
    return !last_path || !is_file_access_subset(path, *last_path);
  }

 private:
  // Null if it does not exist.
  static Result<volume::InodePtr> find_inode(const volume::Reader& reader, InodeId inode) {
    Result<volume::InodePtr> result = reader.get_inode(inode);
    return !result && result.error().code == ErrorCode::kStale ? volume::InodePtr() : result;
  }

  static bool adds_denial(const volume::Inode& former, const pb::Acl& last_acl) {
    const auth::AclEntries before = auth::get_acl_entries(former.acl());
    const auth::AclEntries after = auth::get_acl_entries(last_acl);
    if (auth::blocks_share(after, auth::kAnyUserGroup))
      return !auth::blocks_share(before, auth::kAnyUserGroup);
    return std::ranges::any_of(after, [&](const auth::AclEntry& entry) {
      return entry.is_negative && std::ranges::count(before, entry) == 0;
    });
  }

  Result<AccessChange> find_last_state(InodeId inode) {
    TRY_ASSIGN(const volume::InodePtr current, find_inode(live_.get_reader(), inode));
    if (current) return AccessChange{current->attributes(), current->acl()};
    return find_access_change(live_, inode, context_.view.snapshot);
  }

  // The nearest of the ancestors that `inode` has in the snapshot.
  Result<InodeId> find_existing_ancestor(const volume::Inode& inode) {
    InodeId directory = get_parent(inode);
    for (size_t depth = 0; depth < volume::kMaxDirectoryDepth; ++depth) {
      TRY_ASSIGN(const volume::InodePtr current, find_inode(live_.get_reader(), directory));
      if (current) break;
      TRY_ASSIGN(const volume::InodePtr former, context_.get_reader().get_inode(directory));
      directory = get_parent(*former);
    }
    return directory;
  }

  bool admits_other_principal(const volume::AclPath& path) const {
    const auto admits_one_user = [](const volume::DirectoryAccess& access) {
      return access.is_private && access.owner > PrincipalId{} && !access.is_root &&
             !access.is_submission;
    };
    return std::ranges::none_of(path, admits_one_user) &&
           std::ranges::any_of(path.front().acl, [this](const auth::AclEntry& entry) {
             return !entry.is_negative && (entry.rights & auth::kReadRight) != 0 &&
                    entry.principal != context_.call.get_identity().user &&
                    entry.principal != auth::kAdministratorsGroup;
           });
  }

  // The path that `directory` has, or would have without its removal. Nothing if that is unknown.
  Result<std::optional<volume::AclPath>> find_last_path(InodeId directory) {
    std::vector<pb::Node> removed_directories;
    TRY_ASSIGN(volume::InodePtr existing, find_inode(live_.get_reader(), directory));
    while (!existing) {
      TRY_ASSIGN(const volume::InodePtr former, find_inode(context_.get_reader(), directory));
      TRY_ASSIGN(const AccessChange last, find_last_state(directory));
      if (!former || last.may_be_dropped || (last.acl && last.acl->entries().empty()) ||
          removed_directories.size() >= volume::kMaxDirectoryDepth) {
        return std::nullopt;
      }
      pb::Node& removed = removed_directories.emplace_back();
      *removed.mutable_attributes() = last.attributes.value_or(former->attributes());
      if (last.acl) *removed.mutable_acl() = *last.acl;
      directory = get_parent(removed);
      TRY_ASSIGN(existing, find_inode(live_.get_reader(), directory));
    }
    TRY_ASSIGN(volume::AclPath path, live_.get_acl_path(directory));
    const pb::Acl* parent_acl = &existing->acl();
    for (pb::Node& removed : std::views::reverse(removed_directories)) {
      if (!removed.has_acl()) *removed.mutable_acl() = auth::inherit_acl(*parent_acl);
      parent_acl = &removed.acl();
      path.insert(path.begin(), volume::get_directory_access(removed));
    }
    volume::propagate_shares(path);
    return path;
  }

  ReadContext& context_;
  ReaderSource live_;
  std::optional<InodeId> target_;
  bool is_merge_ = false;
};

}  // namespace

Result<> execute_call(ReadContext& context, const pb::SelectPrivateInodes::Request& request,
                      pb::SelectPrivateInodes::Reply& reply) {
  TRY(check_count("inodes", request.inodes_size(), kMaxSelectedInodeCount));
  TRY(context.access.require_volume_access());
  if (context.header.view().kind() != pb::VIEW_KIND_SNAPSHOT)
    return make_error(ErrorCode::kInvalidArgument, "SelectPrivateInodes needs a snapshot");
  RestrictionFinder finder(context);
  if (request.target_directory() != 0)
    TRY(finder.set_target(InodeId{request.target_directory()}, request.is_merge()));
  for (const uint64_t inode : request.inodes()) {
    TRY_ASSIGN(const bool is_restricted, finder.is_restricted(InodeId{inode}));
    if (is_restricted) reply.add_inodes(inode);
  }
  return {};
}

}  // namespace cellfs::fileserver
