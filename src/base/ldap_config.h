// The [ldap] section, which `cellfs user sync` and the supervisor that runs it both read.
#pragma once

#include "base/config.h"

namespace cellfs {

struct LdapConfig {
  std::vector<std::string> urls;  // Tried in order.
  Path certificate_authority_file;
  std::string bind_dn;  // Empty: anonymous.
  Path password_file;
  std::string user_base;
  std::string user_filter;
  std::vector<std::string> name_attributes;  // The first that an entry has is its login name.
  std::string group_base;                    // Empty: no groups.
  std::string group_filter;
  Duration timeout{};  // For each reply.

  std::string home_directory;
  uint64_t quota_bytes = 0;
  Path token_file;  // For the supervisor's runs.
  Duration interval{};
};

Result<LdapConfig> read_ldap_config(const ConfigTable& root);

}  // namespace cellfs
