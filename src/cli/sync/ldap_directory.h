// The users and groups of an LDAP directory.
#pragma once

#include "base/ldap_config.h"

namespace cellfs::cli {

struct LdapPrincipal {
  std::string entry_id;  // See pb::LdapLink.
  std::string dn;
  std::string name;  // Not validated.
  bool is_group = false;
  int32_t uid_number = 0;  // 0: none.
  bool is_locked = false;  // Or disabled, or expired.
  // The indexes of a group's users in the directory, also those of nested groups. Ascending.
  std::vector<uint32_t> members = {};
};

using LdapDirectory = std::vector<LdapPrincipal>;  // The users come first.

// Returns all of it or an error. Blocks.
Result<LdapDirectory> read_ldap_directory(const LdapConfig& config);

}  // namespace cellfs::cli
