#include "auth/shares.h"

#include <algorithm>

#include "auth/acl_operations.h"

namespace cellfs::auth {

AclEntries list_passed_entries(const AclEntries& acl) {
  AclEntries entries;
  if (std::ranges::none_of(acl, is_share)) return entries;
  for (AclEntry entry : acl) {
    if (entry.is_negative) entry.rights &= ~kShareRight;
    if (is_share(entry) || (entry.is_negative && entry.rights != 0)) entries.push_back(entry);
  }
  return entries;
}

bool blocks_share(const AclEntries& acl, PrincipalId principal) {
  return std::ranges::any_of(acl, [principal](const AclEntry& entry) {
    if (!entry.is_negative) return (entry.rights & (kInsertRight | kReadRight)) == kInsertRight;
    return (entry.rights & kShareRight) != 0 &&
           (entry.principal == principal || entry.principal == kAnyUserGroup);
  });
}

void apply_shares(AclEntries& acl, const AclEntries& passed_entries) {
  AclEntries entries;
  for (const AclEntry& entry : passed_entries) {
    if (entry.is_negative || !blocks_share(acl, entry.principal)) entries.push_back(entry);
  }
  if (std::ranges::none_of(entries, is_share)) return;
  for (const AclEntry& entry : entries) {
    if (std::ranges::count(acl, entry) == 0) acl.push_back(entry);
  }
}

AclEntries list_missing_barriers(const AclEntries& acl, const AclEntries& passed_entries,
                                 const AclEntries& limit) {
  AclEntries barriers;
  for (const AclEntry& share : passed_entries) {
    if (!is_share(share) || blocks_share(acl, share.principal) ||
        (share.rights & kAllRights & ~get_granted_rights(limit, share.principal)) == 0) {
      continue;
    }
    AclEntry& barrier = barriers.emplace_back(AclEntry{share.principal, kShareRight, true});
    for (const AclEntry& entry : acl) {
      if (entry.is_negative && entry.principal == share.principal) barrier.rights |= entry.rights;
    }
  }
  return barriers;
}

}  // namespace cellfs::auth
