#include "auth/acl_operations.h"

#include <sys/stat.h>

#include <map>

namespace cellfs::auth {
namespace {

// By sign and principal, which is the order of a stored ACL.
using RightsTable = std::map<std::pair<bool, PrincipalId>, Rights>;

RightsTable make_table(const pb::Acl& acl) {
  RightsTable table;
  for (const AclEntry& entry : get_acl_entries(acl))
    table[{entry.is_negative, entry.principal}] |= entry.rights;
  return table;
}

pb::Acl convert_table(const RightsTable& table) {
  AclEntries entries;
  for (const auto& [key, rights] : table) {
    if (rights != 0) entries.push_back({key.second, drop_implied_rights(rights), key.first});
  }
  return make_acl(entries);
}

bool includes_principal(PrincipalId group, PrincipalId principal) {
  return group == principal || group == kAnyUserGroup ||
         (group == kAuthenticatedUsersGroup && principal != kAnyUserGroup &&
          principal != kAnonymousUser);
}

// The rights that `acl` grants, or denies, to every member of `principal`.
Rights get_entry_rights(const AclEntries& acl, PrincipalId principal, bool is_negative) {
  Rights rights = 0;
  for (const AclEntry& entry : acl) {
    if (entry.is_negative == is_negative && includes_principal(entry.principal, principal))
      rights |= get_affected_rights(entry);
  }
  return rights;
}

// What `entry` grants or denies beyond `cover`.
Rights get_uncovered_rights(const AclEntry& entry, const AclEntries& cover) {
  return get_affected_rights(entry) & ~get_entry_rights(cover, entry.principal, entry.is_negative);
}

}  // namespace

Rights get_granted_rights(const AclEntries& acl, PrincipalId principal) {
  return get_entry_rights(acl, principal, /*is_negative=*/false);
}

bool is_acl_subset(const AclEntries& acl, const AclEntries& other, Rights mask) {
  const auto are_covered = [mask](const AclEntries& entries, const AclEntries& cover,
                                  bool is_negative) {
    return std::ranges::all_of(entries, [&](const AclEntry& entry) {
      return entry.is_negative != is_negative || (get_uncovered_rights(entry, cover) & mask) == 0;
    });
  };
  return are_covered(acl, other, false) && are_covered(other, acl, true);
}

bool is_acl_subset(const pb::Acl& acl, const pb::Acl& other, Rights mask) {
  return is_acl_subset(get_acl_entries(acl), get_acl_entries(other), mask);
}

pb::Acl make_acl(const AclEntries& entries) {
  pb::Acl acl;
  for (const AclEntry& entry : entries) {
    pb::AclEntry& added = *acl.add_entries();
    added.set_principal(std::to_underlying(entry.principal));
    added.set_rights(entry.rights);
    added.set_is_negative(entry.is_negative);
  }
  return acl;
}

pb::Acl merge_acl(const pb::Acl& base, const pb::Acl& changes) {
  RightsTable table = make_table(base);
  for (const AclEntry& entry : get_acl_entries(changes))
    table[{entry.is_negative, entry.principal}] = entry.rights;
  return convert_table(table);
}

pb::Acl inherit_acl(const pb::Acl& parent) {
  pb::Acl acl;
  for (const pb::AclEntry& entry : parent.entries()) {
    if (!entry.is_negative() && (entry.rights() & kShareRight) != 0) continue;
    const Rights rights = entry.rights() & ~(entry.is_negative() ? kShareRight : kTraverseRight);
    if (rights != 0) (*acl.add_entries() = entry).set_rights(rights);
  }
  return acl;
}

pb::Acl intersect_acls(const pb::Acl& acl, const pb::Acl& limit) {
  const AclEntries first = get_acl_entries(acl);
  const AclEntries second = get_acl_entries(limit);
  if (is_acl_subset(first, second, kEveryRight)) return acl;
  RightsTable table;
  for (const auto& [entries, other] : {std::pair(&first, &second), std::pair(&second, &first)}) {
    for (const AclEntry& entry : *entries) {
      table[{entry.is_negative, entry.principal}] |=
          entry.is_negative
              ? entry.rights
              : get_affected_rights(entry) & get_granted_rights(*other, entry.principal);
    }
  }
  return convert_table(table);
}

pb::Acl apply_revocations(const pb::Acl& acl, const pb::Acl& before, const pb::Acl& after) {
  const AclEntries former_entries = get_acl_entries(before);
  const AclEntries current_entries = get_acl_entries(after);
  RightsTable table = make_table(acl);
  for (const AclEntry& entry : former_entries) {
    if (entry.is_negative) continue;
    const Rights lost_rights = get_uncovered_rights(entry, current_entries);
    Rights& rights = table[{false, entry.principal}];
    rights = (lost_rights & kTraverseRight) != 0 ? 0 : add_implied_rights(rights) & ~lost_rights;
  }
  for (const AclEntry& entry : current_entries) {
    if (entry.is_negative)
      table[{true, entry.principal}] |= get_uncovered_rights(entry, former_entries);
  }
  return convert_table(table);
}

void make_private(pb::Attributes& attributes, const pb::Acl& limit, PrincipalId volume_owner) {
  const PrincipalId owner{attributes.owner()};
  const AclEntries entries = get_acl_entries(limit);
  const bool may_be_denied = std::ranges::any_of(entries, [&](const AclEntry& entry) {
    return entry.is_negative && (entry.rights & kReadingRights) != 0 &&
           (entry.principal == owner || entry.principal < PrincipalId{});
  });
  if (may_be_denied || (get_granted_rights(entries, owner) & kReadingRights) != kReadingRights)
    attributes.set_owner(std::to_underlying(volume_owner));
  attributes.set_mode(attributes.mode() & S_IRWXU);
}

pb::Acl transfer_acl(const pb::Acl& acl, std::span<const PrincipalId> former_owners,
                     PrincipalId owner) {
  RightsTable table = make_table(acl);
  for (const PrincipalId former_owner : former_owners) table.erase({false, former_owner});
  table.erase({true, owner});
  table[{false, owner}] = kAllRights;
  return convert_table(table);
}

}  // namespace cellfs::auth
