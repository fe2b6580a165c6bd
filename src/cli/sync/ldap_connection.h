// An authenticated TLS connection to an LDAP server. Everything here blocks.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/ldap_config.h"

struct ldap;

namespace cellfs::cli {

struct LdapEntry {
  // Empty if the entry lacks the attribute.
  const std::vector<std::string>& get_values(std::string_view attribute) const;

  std::string dn;
  std::map<std::string, std::vector<std::string>> values_by_attribute;  // In lower case.
};

// Equal for the spellings of one DN that differ in case, spaces or escapes.
std::string normalize_dn(const std::string& dn);

class LdapConnection {
 public:
  // Uses the first server that accepts it.
  static Result<LdapConnection> open(const LdapConfig& config);

  // Visits every matching entry at or below `base`, with all values of `attributes`. A result that
  // is incomplete, as after a size limit or a referral, is an error.
  Result<> search_tree(const std::string& base, const std::string& filter,
                       const std::vector<std::string>& attributes,
                       const std::function<Result<>(LdapEntry)>& visit) const;

 private:
  LdapConnection(ldap* handle, std::string url);

  Result<> bind(const LdapConfig& config, std::string password) const;
  void identify_server();
  // `cookie` selects the page, and is empty after the last one.
  Result<std::vector<LdapEntry>> search_page(const std::string& base, int scope,
                                             const std::string& filter,
                                             std::vector<std::string> attributes,
                                             std::string& cookie) const;
  Result<> complete_ranges(LdapEntry& entry, const std::vector<std::string>& attributes) const;
  Result<> check_status(int status, std::string_view action) const;

  std::shared_ptr<ldap> handle_;
  std::string url_;
  bool is_active_directory_ = false;
};

}  // namespace cellfs::cli
