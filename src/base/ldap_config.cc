#include "base/ldap_config.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "base/limits.h"

namespace cellfs {
namespace {

// Active Directory's computers are users too.
constexpr char kUserFilter[] =
    "(|(objectClass=posixAccount)(objectClass=inetOrgPerson)"
    "(&(objectClass=user)(objectCategory=person)))";
constexpr char kGroupFilter[] =
    "(|(objectClass=groupOfNames)(objectClass=groupOfUniqueNames)(objectClass=posixGroup)"
    "(objectClass=group))";

// libldap would read a space or a comma as the start of another URL.
bool is_ldap_url(const std::string& url) {
  return (boost::istarts_with(url, "ldaps://") || boost::istarts_with(url, "ldap://")) &&
         !url.ends_with("//") && url.find_first_of(", ") == std::string::npos;
}

}  // namespace

Result<LdapConfig> read_ldap_config(const ConfigTable& root) {
  if (!root.has_key("ldap")) {
    return make_error(ErrorCode::kInvalidArgument, "{} has no [ldap] section",
                      root.get_file_path().string());
  }
  const ConfigTable table = root.get_table("ldap");
  LdapConfig config{.urls = table.get_strings("urls"),
                    .certificate_authority_file = table.get_path(
                        "certificate_authority_file", "/etc/ssl/certs/ca-certificates.crt"),
                    .bind_dn = table.get_string("bind_dn", ""),
                    .password_file = table.get_path("password_file", Path()),
                    .user_base = table.get_string("user_base"),
                    .user_filter = table.get_string("user_filter", kUserFilter),
                    .name_attributes = {"sAMAccountName", "uid"},
                    .group_base = table.get_string("group_base", ""),
                    .group_filter = table.get_string("group_filter", kGroupFilter),
                    .timeout = table.get_duration("timeout", 1min),
                    .home_directory = table.get_string("home_directory", "root.cell:/users"),
                    .quota_bytes = table.get_size("quota", 10 * kGiB),
                    .token_file = table.get_path(
                        "token_file", table.get_file_path().parent_path() / "sync.token"),
                    .interval = table.get_duration("interval", 15min)};
  if (table.has_key("name_attribute"))
    config.name_attributes = {table.get_string("name_attribute")};
  TRY(table.check_keys());  // Reports a misspelled key as such.
  if (config.urls.empty() || !std::ranges::all_of(config.urls, is_ldap_url))
    table.reject_value("urls", R"(expected a list such as ["ldaps://ldap.example.edu"])");
  if (config.bind_dn.empty() != config.password_file.empty())
    table.reject_value("bind_dn", "give both bind_dn and password_file, or neither");
  if (config.interval < 1s) table.reject_value("interval", "expected at least 1s");
  if (config.timeout < 1s) table.reject_value("timeout", "expected at least 1s");
  TRY(table.check_keys());
  return config;
}

}  // namespace cellfs
