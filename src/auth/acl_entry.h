#pragma once

#include <boost/container/small_vector.hpp>

#include "auth/acl.h"

namespace cellfs::auth {

struct AclEntry {
  PrincipalId principal{};
  Rights rights = 0;
  bool is_negative = false;

  bool operator==(const AclEntry&) const = default;
};

// An ACL in contiguous memory, unlike pb::Acl.
using AclEntries = boost::container::small_vector<AclEntry, 4>;

AclEntries get_acl_entries(const pb::Acl& acl);

// The rights that `entry` grants or denies, with those that they imply.
inline Rights get_affected_rights(const AclEntry& entry) {
  const bool denies_passage = entry.is_negative && (entry.rights & kLookupOrTraverse) != 0;
  return denies_passage ? entry.rights | kLookupOrTraverse : add_implied_rights(entry.rights);
}

// The union of the matching positive entries, less the matching negative ones.
Rights evaluate_acl(const AclEntries& entries, const Identity& identity);

}  // namespace cellfs::auth
