#include "auth/acl_entry.h"

namespace cellfs::auth {

AclEntries get_acl_entries(const pb::Acl& acl) {
  AclEntries entries;
  for (const pb::AclEntry& entry : acl.entries())
    entries.push_back({PrincipalId{entry.principal()}, entry.rights(), entry.is_negative()});
  return entries;
}

Rights evaluate_acl(const AclEntries& entries, const Identity& identity) {
  Rights granted = 0;
  Rights denied = 0;
  for (const AclEntry& entry : entries) {
    if (identity.matches_principal(entry.principal))
      (entry.is_negative ? denied : granted) |= get_affected_rights(entry);
  }
  return drop_implied_rights(granted & ~denied & (kAllRights | kTraverseRight));
}

}  // namespace cellfs::auth
