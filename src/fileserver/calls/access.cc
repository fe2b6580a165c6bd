#include "fileserver/calls/access.h"

#include <algorithm>
#include <vector>

namespace cellfs::fileserver {
namespace {

using auth::AclEntries;
using auth::Rights;
using volume::Inode;
using volume::InodePtr;

constexpr Rights kReadRights = auth::kReadRight | auth::kLookupRight;
constexpr Rights kDataRights = auth::kReadRight | auth::kWriteRight | auth::kLockRight;

// Backup hosts and servers can dump every volume, so denying them reads would protect nothing.
Rights get_role_rights(const auth::Identity& identity) {
  if (identity.has_role(pb::ROLE_ADMINISTRATOR)) return auth::kAllRights;
  return identity.has_role(pb::ROLE_BACKUP) || identity.has_role(pb::ROLE_SERVER) ? kReadRights : 0;
}

bool is_stale(const auto& result) { return !result && result.error().code == ErrorCode::kStale; }

// The rights that `acl` grants, or denies, to every member of `principal`.
Rights get_entry_rights(const AclEntries& acl, PrincipalId principal, bool is_negative) {
  Rights rights = 0;
  for (const auth::AclEntry& entry : acl) {
    if (entry.is_negative == is_negative &&
        (entry.principal == principal || entry.principal == auth::kAnyUserGroup)) {
      rights |= entry.rights;
    }
  }
  return rights;
}

// Whether `acl` gives nobody a right of `mask` that `other` does not, whoever is in which group.
bool is_acl_subset(const AclEntries& acl, const AclEntries& other, Rights mask) {
  const auto are_covered = [mask](const AclEntries& entries, const AclEntries& cover,
                                  bool is_negative) {
    return std::ranges::all_of(entries, [&](const auth::AclEntry& entry) {
      return entry.is_negative != is_negative ||
             (entry.rights & mask & ~get_entry_rights(cover, entry.principal, is_negative)) == 0;
    });
  };
  return are_covered(acl, other, false) && are_covered(other, acl, true);
}

AclEntries get_acl(const Inode& directory) { return auth::get_acl_entries(directory.acl()); }

std::unexpected<Error> make_denial(const auth::Identity& identity, const Inode& inode,
                                   Rights alternatives) {
  return make_error(ErrorCode::kAccessDenied,
                    "permission denied: {} lacks the right '{}' on inode {}", identity.name,
                    auth::format_rights(alternatives), inode.attributes().inode());
}

}  // namespace

Result<Rights> AccessChecker::get_rights(const Inode& inode) {
  const Rights role_rights = get_role_rights(identity_);
  if (role_rights == auth::kAllRights) return role_rights;
  TRY_ASSIGN(Rights rights, get_own_view_rights(inode));
  if (live_ != nullptr && !is_volume_owner()) {
    TRY_ASSIGN(const Rights live_rights, get_live_rights(inode));
    rights &= live_rights;
  }
  return rights | role_rights;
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

Error AccessChecker::redact_error(Error error) {
  if (error.code == ErrorCode::kWouldBlock) return error;
  const Result<> access = require_volume_access();
  return access ? error : access.error();
}

Result<> AccessChecker::require_transfer(const Inode& inode, const Inode& directory) {
  TRY(require_visibility(inode));
  if (get_parent(inode) == get_inode_id(directory) ||
      get_role_rights(identity_) == auth::kAllRights ||
      PrincipalId{inode.attributes().owner()} == identity_.user) {
    return {};
  }
  TRY_ASSIGN(const InodePtr parent, source_.get_inode(get_parent(inode)));
  TRY_ASSIGN(const Rights parent_rights, get_rights(*parent));
  if ((parent_rights & auth::kAdministerRight) != 0) return {};
  TRY_ASSIGN(const bool is_subset,
             is_lookup_subset(get_inode_id(directory), get_inode_id(*parent)));
  if (is_subset && (is_directory(inode) ||
                    is_acl_subset(get_acl(directory), get_acl(*parent), auth::kAllRights))) {
    return {};
  }
  return make_error(
      ErrorCode::kAccessDenied,
      "permission denied: directory {} would widen access to inode {}, which {} does not own",
      directory.attributes().inode(), inode.attributes().inode(), identity_.name);
}

Result<bool> AccessChecker::is_lookup_subset(InodeId directory, InodeId other) {
  TRY_ASSIGN(const volume::AclPath path, source_.get_acl_path(directory));
  TRY_ASSIGN(const volume::AclPath other_path, source_.get_acl_path(other));
  return std::ranges::all_of(other_path, [&](const AclEntries& other_acl) {
    return std::ranges::any_of(path, [&](const AclEntries& acl) {
      return is_acl_subset(acl, other_acl, auth::kLookupRight);
    });
  });
}

// The rights that the directory's own ACL gives, without regard to its ancestors.
Rights AccessChecker::evaluate_directory(const AclEntries& acl) {
  Rights rights = auth::evaluate_acl(acl, identity_);
  if (rights != auth::kAllRights && is_volume_owner()) {
    rights |= auth::kAdministerRight | (live_ != nullptr ? kReadRights : auth::kLookupRight);
  }
  return (rights & auth::kLookupRight) != 0 ? rights : rights & auth::kAdministerRight;
}

Result<Rights> AccessChecker::get_directory_rights(InodeId directory) {
  if (directory == memoized_directory_) return memoized_rights_;
  TRY_ASSIGN(const volume::AclPath path, source_.get_acl_path(directory));
  Rights rights = 0;
  for (const AclEntries& acl : path) {
    const Rights own_rights = evaluate_directory(acl);
    if (&acl == &path.front()) rights = own_rights;
    if ((own_rights & auth::kLookupRight) == 0) rights = 0;
  }
  memoized_directory_ = directory;
  return memoized_rights_ = rights;
}

Result<Rights> AccessChecker::get_own_view_rights(const Inode& inode) {
  if (is_directory(inode)) {
    if (get_inode_id(inode) != kRootInode) {
      TRY_ASSIGN(const Rights parent_rights, get_directory_rights(get_parent(inode)));
      if (parent_rights == 0) return 0;
    }
    const Rights rights = evaluate_directory(get_acl(inode));
    memoized_directory_ = get_inode_id(inode);
    memoized_rights_ = (rights & auth::kLookupRight) != 0 ? rights : 0;
    return rights;
  }
  const Result<Rights> directory_rights = get_directory_rights(get_parent(inode));
  // An open orphan can outlive its directory.
  if (is_stale(directory_rights)) {
    const bool is_owner = PrincipalId{inode.attributes().owner()} == identity_.user;
    if (inode.attributes().link_count() == 0)
      return is_owner ? kDataRights | auth::kLookupRight : 0;
  }
  TRY_ASSIGN(const Rights rights, directory_rights);
  return derive_file_rights(inode.attributes(), rights);
}

// What the caller could do today with an inode of a snapshot.
Result<Rights> AccessChecker::get_live_rights(const Inode& inode) {
  const Result<InodePtr> live_inode = live_->source_.get_inode(get_inode_id(inode));
  if (live_inode) return live_->get_own_view_rights(**live_inode);
  if (!is_stale(live_inode)) return std::unexpected(live_inode.error());
  if (is_directory(inode)) return 0;
  const Result<Rights> directory_rights = live_->get_directory_rights(get_parent(inode));
  if (is_stale(directory_rights)) return 0;
  TRY_ASSIGN(const Rights rights, directory_rights);
  return derive_file_rights(inode.attributes(), rights);
}

Rights AccessChecker::derive_file_rights(const pb::Attributes& file,
                                         Rights directory_rights) const {
  if (PrincipalId{file.owner()} == identity_.user) {
    return (directory_rights & auth::kInsertRight) != 0 ? directory_rights | kDataRights
                                                        : directory_rights;
  }
  return auth::is_private_file(file) ? directory_rights & ~kDataRights : directory_rights;
}

bool AccessChecker::is_volume_owner() { return source_.get_volume_owner() == identity_.user; }

}  // namespace cellfs::fileserver
