// Comparisons and combinations of ACLs. Each result holds whoever is in which group, so where
// memberships would decide, it errs toward less access.
#pragma once

#include <span>

#include "auth/acl_entry.h"

namespace cellfs::auth {

inline constexpr Rights kEveryRight = kAllRights | kTraverseRight | kShareRight;
inline constexpr Rights kReadingRights = kReadRight | kLookupOrTraverse;

// The rights that the positive entries give to every member of `principal`.
Rights get_granted_rights(const AclEntries& acl, PrincipalId principal);

// Whether `acl` gives nobody a right of `mask` that `other` does not.
bool is_acl_subset(const AclEntries& acl, const AclEntries& other, Rights mask);
bool is_acl_subset(const pb::Acl& acl, const pb::Acl& other, Rights mask);

pb::Acl make_acl(const AclEntries& entries);

// Each entry of `changes` replaces the one of its principal and sign. One without rights is
// removed.
pb::Acl merge_acl(const pb::Acl& base, const pb::Acl& changes);

// The ACL of a new directory in one that has `parent`.
pb::Acl inherit_acl(const pb::Acl& parent);

// Gives only the rights that both give.
pb::Acl intersect_acls(const pb::Acl& acl, const pb::Acl& limit);

// Takes from `acl` what the change of another ACL from `before` to `after` took.
pb::Acl apply_revocations(const pb::Acl& acl, const pb::Acl& before, const pb::Acl& after);

// Closes an inode that was not private to all but its owner. Unless `limit` lets that owner read,
// it passes to `volume_owner`, who could read it before.
void make_private(pb::Attributes& attributes, const pb::Acl& limit, PrincipalId volume_owner);

// Gives `owner` all rights, and removes the positive entries of `former_owners`.
pb::Acl transfer_acl(const pb::Acl& acl, std::span<const PrincipalId> former_owners,
                     PrincipalId owner);

}  // namespace cellfs::auth
