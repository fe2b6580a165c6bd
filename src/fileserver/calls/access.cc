#include "fileserver/calls/access.h"

#include <sys/stat.h>

#include <algorithm>
#include <memory>

#include "auth/acl_operations.h"
#include "auth/shares.h"
#include "fileserver/calls/access_history.h"
#include "fileserver/calls/hard_links.h"
#include "fileserver/calls/removed_directories.h"

namespace cellfs::fileserver {
namespace {

using auth::Rights;
using volume::DirectoryAccess;
using volume::Inode;
using volume::InodePtr;

constexpr Rights kReadRights = auth::kReadRight | auth::kLookupRight;
constexpr Rights kDataRights = auth::kReadRight | auth::kWriteRight | auth::kLockRight;
constexpr Rights kChangeRights = auth::kWriteRight | auth::kInsertRight | auth::kDeleteRight;

// Backup hosts can dump every volume, so denying them reads would protect nothing.
Rights get_role_rights(const auth::Identity& identity) {
  if (identity.has_role(pb::ROLE_ADMINISTRATOR)) return auth::kAllRights;
  return identity.has_role(pb::ROLE_BACKUP) ? kReadRights : 0;
}

// What `i` gives on one's own files. All anonymous clients are one owner, so they cannot read.
Rights get_owner_rights(const auth::Identity& identity) {
  return identity.user == auth::kAnonymousUser ? kDataRights & ~auth::kReadRight : kDataRights;
}

bool is_stale(const auto& result) { return !result && result.error().code == ErrorCode::kStale; }

// What a directory's own rights give on its entries.
Rights get_content_rights(Rights rights) {
  return (rights & auth::kLookupRight) != 0 ? rights : rights & auth::kTraverseRight;
}

std::unexpected<Error> make_denial(const auth::Identity& identity, const Inode& inode,
                                   Rights alternatives) {
  return make_error(ErrorCode::kAccessDenied,
                    "permission denied: {} lacks the right '{}' on the {}", identity.name,
                    auth::format_rights(auth::drop_implied_rights(alternatives)),
                    is_directory(inode) ? "directory" : "file");
}

// See AccessChecker::is_traversal_subset.
bool is_path_subset(const volume::AclPath& path, const volume::AclPath& other_path) {
  return std::ranges::all_of(other_path, [&](const DirectoryAccess& other_access) {
    return std::ranges::any_of(path, [&](const DirectoryAccess& access) {
      return other_access.is_private
                 ? access == other_access
                 : auth::is_acl_subset(access.acl, other_access.acl, auth::kTraverseRight);
    });
  });
}

}  // namespace

Result<bool> is_file_access_subset(InodeSource& source, InodeId directory, InodeId other) {
  TRY_ASSIGN(volume::AclPath path, source.get_acl_path(directory));
  TRY_ASSIGN(const volume::AclPath other_path, source.get_acl_path(other));
  return is_file_access_subset(std::move(path), other_path);
}

bool is_file_access_subset(volume::AclPath path, const volume::AclPath& other_path) {
  // Who can only pass through a directory, on the way to a share, sees none of its files.
  auth::AclEntries& acl = path.front().acl;
  acl.erase(std::ranges::remove(acl, true,
                                [](const auth::AclEntry& entry) {
                                  return !entry.is_negative && entry.rights == auth::kTraverseRight;
                                })
                .begin(),
            acl.end());
  return is_path_subset(path, other_path) &&
         auth::is_acl_subset(acl, other_path.front().acl, auth::kAllRights);
}

Result<Rights> AccessChecker::get_rights(const Inode& inode) {
  const Rights role_rights = get_role_rights(identity_);
  // A server is in system:authuser, and owns the imported files that had no owner.
  if (identity_.user == auth::kServerUser && role_rights == 0) return 0;
  if (role_rights == auth::kAllRights) {
    // The missing right makes the client check the creator: see client/mount_point_trust.h.
    const bool is_foreign_mount_point =
        inode.attributes().type() == pb::FILE_TYPE_MOUNT_POINT && !is_owner(inode.attributes());
    return is_foreign_mount_point ? role_rights & ~auth::kLookupRight : role_rights;
  }
  TRY_ASSIGN(Rights rights, get_own_view_rights(inode));
  if (live_ != nullptr && rights != 0) {
    TRY_ASSIGN(const Rights live_rights, get_live_rights(inode));
    rights = auth::add_implied_rights(rights) & auth::add_implied_rights(live_rights);
  }
  if ((rights & kChangeRights) != 0) writable_inode_ = get_inode_id(inode);
  return auth::drop_implied_rights(rights | role_rights);
}

Result<Rights> AccessChecker::require_rights(const Inode& inode, Rights alternatives) {
  TRY_ASSIGN(const Rights rights, get_rights(inode));
  if ((rights & alternatives) == 0) return make_denial(identity_, inode, alternatives);
  return rights;
}

Result<Rights> AccessChecker::require_visibility(const Inode& inode) {
  TRY_ASSIGN(const Rights rights, get_rights(inode));
  if (rights != 0) return rights;
  if (!is_directory(inode) || get_inode_id(inode) == kRootInode) {
    return make_denial(identity_, inode, auth::kLookupRight);
  }
  TRY_ASSIGN(const InodePtr parent, source_.get_inode(get_parent(inode)));
  TRY_ASSIGN(const Rights parent_rights, get_rights(*parent));
  if ((parent_rights & auth::kLookupRight) == 0)
    return make_denial(identity_, inode, auth::kLookupRight);
  return rights;
}

Result<> AccessChecker::require_volume_access() {
  TRY_ASSIGN(const InodePtr root, source_.get_inode(kRootInode));
  TRY(require_visibility(*root));
  return {};
}

Result<> AccessChecker::require_volume_owner() {
  if (is_volume_owner()) return {};
  return make_error(ErrorCode::kAccessDenied, "permission denied: {} does not own the volume",
                    identity_.name);
}

Result<bool> AccessChecker::may_inspect_volume() {
  if (is_volume_owner() || get_role_rights(identity_) != 0 || identity_.has_role(pb::ROLE_OPERATOR))
    return true;
  TRY_ASSIGN(const Rights rights,
             (live_ != nullptr ? live_ : this)->get_directory_rights(kRootInode));
  return (rights & auth::kLookupRight) != 0;
}

Result<bool> AccessChecker::may_change(InodeId inode) {
  if (inode == InodeId{}) return false;
  const Result<InodePtr> node = source_.get_inode(inode);
  const Result<Rights> rights = node ? get_rights(**node) : std::unexpected(node.error());
  if (!rights && rights.error().code == ErrorCode::kWouldBlock)
    return std::unexpected(rights.error());
  return (rights.value_or(0) & kChangeRights) != 0;
}

Error AccessChecker::redact_error(Error error) {
  if (error.code == ErrorCode::kWouldBlock) return error;
  if (error.code == ErrorCode::kQuotaExceeded && !may_inspect_volume().value_or(false))
    error.message = "the volume's quota is exhausted";
  const Result<> access = require_volume_access();
  return access ? error : access.error();
}

Result<> AccessChecker::require_transfer(const Inode& inode, const Inode& directory) {
  TRY(require_visibility(inode));
  if (get_parent(inode) == get_inode_id(directory) ||
      get_role_rights(identity_) == auth::kAllRights ||
      (PrincipalId{inode.attributes().owner()} == identity_.user &&
       identity_.user != auth::kAnonymousUser)) {
    return {};
  }
  TRY_ASSIGN(const InodePtr parent, source_.get_inode(get_parent(inode)));
  TRY_ASSIGN(const Rights parent_rights, get_rights(*parent));
  if ((parent_rights & auth::kAdministerRight) != 0) return {};
  const InodeId target = get_inode_id(directory);
  const InodeId source = get_inode_id(*parent);
  TRY_ASSIGN(const bool is_subset, is_directory(inode)
                                       ? is_subtree_access_subset(target, source)
                                       : is_file_access_subset(source_, target, source));
  if (is_subset) return {};
  return make_error(
      ErrorCode::kAccessDenied,
      "permission denied: the target directory would widen access to what {} does not own",
      identity_.name);
}

Result<bool> AccessChecker::is_traversal_subset(InodeId directory, InodeId other) {
  TRY_ASSIGN(const volume::AclPath path, source_.get_acl_path(directory));
  TRY_ASSIGN(const volume::AclPath other_path, source_.get_acl_path(other));
  return is_path_subset(path, other_path);
}

Result<bool> AccessChecker::is_subtree_access_subset(InodeId directory, InodeId other) {
  TRY_ASSIGN(const volume::AclPath path, source_.get_acl_path(directory));
  TRY_ASSIGN(const volume::AclPath other_path, source_.get_acl_path(other));
  if (!auth::is_acl_subset(auth::list_passed_entries(path[0].acl),
                           auth::list_passed_entries(other_path[0].acl), auth::kEveryRight)) {
    return false;
  }
  return is_traversal_subset(directory, other);
}

// The rights that the directory's ACL and mode give, if the caller can pass its ancestors.
Rights AccessChecker::evaluate_directory(const DirectoryAccess& directory) {
  Rights rights = auth::evaluate_acl(directory.acl, identity_);
  if (rights != auth::kAllRights && is_volume_owner()) {
    rights |= auth::kAdministerRight | (reads_snapshot_ ? kReadRights : auth::kLookupRight);
  }
  if (directory.is_private && !identity_.matches_principal(directory.owner) &&
      !(directory.is_root && is_volume_owner()) &&
      !(directory.is_submission && (rights & auth::kAdministerRight) != 0)) {
    return 0;
  }
  return (rights & auth::kLookupRight) != 0
             ? auth::drop_implied_rights(rights)
             : rights & (auth::kAdministerRight | auth::kTraverseRight);
}

Rights AccessChecker::evaluate_path(const volume::AclPath& path) {
  Rights rights = 0;
  for (const DirectoryAccess& access : path) {
    const Rights own_rights = evaluate_directory(access);
    if (&access == &path.front()) rights = get_content_rights(own_rights);
    if ((own_rights & auth::kLookupOrTraverse) == 0) rights = 0;
  }
  return rights;
}

Result<Rights> AccessChecker::get_directory_rights(InodeId directory) {
  if (directory == memoized_directory_) return memoized_rights_;
  TRY_ASSIGN(const volume::AclPath path, source_.get_acl_path(directory));
  memoized_directory_ = directory;
  memoized_shares_ = auth::list_passed_entries(path.front().acl);
  return memoized_rights_ = evaluate_path(path);
}

Result<Rights> AccessChecker::get_rights_without_directory(const Inode& orphan) {
  if (is_owner(orphan.attributes())) return get_owner_rights(identity_) | auth::kLookupRight;
  if (source_.get_snapshot() != volume::kLiveView) return 0;
  const Result<volume::AclPath> path = load_removed_acl_path(source_, get_parent(orphan));
  if (is_stale(path)) return 0;
  TRY(path);
  return derive_file_rights(orphan, evaluate_path(*path));
}

Result<Rights> AccessChecker::get_own_view_rights(const Inode& inode) {
  if (is_directory(inode)) {
    DirectoryAccess access = volume::get_directory_access(inode);
    if (get_inode_id(inode) != kRootInode) {
      TRY_ASSIGN(const Rights parent_rights, get_directory_rights(get_parent(inode)));
      if (parent_rights == 0) return 0;
      auth::apply_shares(access.acl, memoized_shares_);
    }
    const Rights rights = evaluate_directory(access);
    memoized_directory_ = get_inode_id(inode);
    memoized_shares_ = auth::list_passed_entries(access.acl);
    memoized_rights_ = get_content_rights(rights);
    return rights;
  }
  const Result<Rights> directory_rights = get_directory_rights(get_parent(inode));
  // An open orphan can outlive its directory.
  if (is_stale(directory_rights) && inode.attributes().link_count() == 0) {
    return get_rights_without_directory(inode);
  }
  TRY_ASSIGN(Rights rights, directory_rights);
  if (inode.attributes().link_count() > 1 && (rights & kReadRights) != kReadRights) {
    TRY_ASSIGN(const auto directories, list_sharing_directories(inode));
    for (const InodeId directory : directories) {
      const Result<Rights> shared_rights = get_directory_rights(directory);
      if (!is_stale(shared_rights)) TRY(shared_rights);
      rights |= shared_rights.value_or(0) & kReadRights;
    }
  }
  return derive_file_rights(inode, rights);
}

// What the caller could do today with an inode of a snapshot.
Result<Rights> AccessChecker::get_live_rights(const Inode& inode) {
  const Result<InodePtr> live_inode = live_->source_.get_inode(get_inode_id(inode));
  if (!live_inode && !is_stale(live_inode)) return std::unexpected(live_inode.error());
  if (live_inode && (*live_inode)->attributes().link_count() > 0) {
    return live_->get_own_view_rights(**live_inode);
  }
  return get_deleted_inode_rights(get_inode_id(inode));
}

// The inode is governed as if it still were where it was deleted, and so are deleted ancestors.
// The last ACL of a deleted directory is unknown, so only the volume's owner can enter one.
Result<Rights> AccessChecker::get_deleted_inode_rights(InodeId inode) {
  TRY_ASSIGN(const InodePtr deleted, find_deleted_inode(inode));
  InodePtr ancestor = deleted;
  for (size_t depth = 0; ancestor && depth <= volume::kMaxDirectoryDepth; ++depth) {
    if (is_directory(*ancestor) &&
        (!is_volume_owner() || evaluate_directory(volume::get_directory_access(*ancestor)) == 0)) {
      return 0;
    }
    const Result<Rights> parent_rights = live_->get_directory_rights(get_parent(*ancestor));
    if (!is_stale(parent_rights)) {
      TRY_ASSIGN(const Rights rights, parent_rights);
      return derive_file_rights(*deleted, rights);
    }
    TRY_ASSIGN(ancestor, find_deleted_inode(get_parent(*ancestor)));
  }
  // The path is unknown, and may have been private.
  TRY_ASSIGN(const InodePtr last_known, deleted ? deleted : source_.get_inode(inode));
  return is_owner(last_known->attributes()) ? auth::kAllRights : 0;
}

// Returns the snapshot's inode with the attributes that it last had, or null if those are unknown.
Result<InodePtr> AccessChecker::find_deleted_inode(InodeId inode) {
  const Result<InodePtr> result = source_.get_inode(inode);
  if (is_stale(result)) return InodePtr();
  TRY_ASSIGN(const InodePtr original, result);
  TRY_ASSIGN(const AccessChange change,
             find_access_change(live_->source_, inode, source_.get_snapshot()));
  if (!change.attributes)
    return change.may_be_dropped || !source_.has_access_history() ? InodePtr() : original;
  const auto changed = std::make_shared<pb::Node>(*original);
  *changed->mutable_attributes() = *change.attributes;
  return InodePtr(changed);
}

Rights AccessChecker::derive_file_rights(const Inode& file, Rights directory_rights) const {
  directory_rights &= ~auth::kTraverseRight;
  if (PrincipalId{file.attributes().owner()} == identity_.user) {
    return (directory_rights & auth::kInsertRight) != 0
               ? directory_rights | get_owner_rights(identity_)
               : directory_rights;
  }
  if ((directory_rights & auth::kAdministerRight) != 0 && volume::is_submission(file))
    return directory_rights;
  if (auth::is_private_file(file.attributes())) return directory_rights & ~kDataRights;
  // As in OpenAFS, others cannot read what the owner bits deny to the owner.
  return (file.attributes().mode() & (S_IRUSR | S_IXUSR)) == 0
             ? directory_rights & ~auth::kReadRight
             : directory_rights;
}

bool AccessChecker::is_owner(const pb::Attributes& attributes) {
  return identity_.matches_principal(PrincipalId{attributes.owner()}) ||
         (InodeId{attributes.inode()} == kRootInode && is_volume_owner());
}

bool AccessChecker::is_volume_owner() {
  return identity_.matches_principal(source_.get_volume_owner());
}

}  // namespace cellfs::fileserver
