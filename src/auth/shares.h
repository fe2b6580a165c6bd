// A share is a positive ACL entry with kShareRight. It is stored once and applies to its
// directory's whole tree, so it follows every rename. It ends at a drop box, and at a barrier: a
// negative entry with kShareRight for its principal or for system:anyuser. See journal/shares.md.
#pragma once

#include "auth/acl_entry.h"

namespace cellfs::auth {

inline bool is_share(const AclEntry& entry) {
  return !entry.is_negative && (entry.rights & kShareRight) != 0;
}

// The entries of `acl` that apply to its subdirectories: the shares and, if there are any, the
// denials.
AclEntries list_passed_entries(const AclEntries& acl);

// Whether a directory with `acl` keeps out the shares with `principal` from above it.
bool blocks_share(const AclEntries& acl, PrincipalId principal);

// Adds to a directory's `acl` what reaches it of the parent's `passed_entries`.
void apply_shares(AclEntries& acl, const AclEntries& passed_entries);

// The changes for merge_acl that give `acl` a barrier against each of `passed_entries`' shares that
// reaches it and gives more than `limit` does.
AclEntries list_missing_barriers(const AclEntries& acl, const AclEntries& passed_entries,
                                 const AclEntries& limit);

}  // namespace cellfs::auth
