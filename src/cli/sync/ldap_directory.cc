#include "cli/sync/ldap_directory.h"

#include <fmt/chrono.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>
#include <unordered_map>
#include <unordered_set>

#include "cli/sync/ldap_connection.h"

namespace cellfs::cli {
namespace {

constexpr size_t kMaxEntryCount = 1'000'000;
constexpr size_t kMaxMembershipCount = 20'000'000;

// Of Active Directory, 389 Directory Server and the standard.
constexpr std::array kIdAttributes = {"objectGUID", "nsUniqueId", "entryUUID"};

std::string get_text(const LdapEntry& entry, std::string_view attribute) {
  const std::vector<std::string>& values = entry.get_values(attribute);
  return values.empty() ? "" : values.front();
}

// 0 if it is absent.
int64_t get_number(const LdapEntry& entry, std::string_view attribute) {
  const std::string text = get_text(entry, attribute);
  int64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

// Of several values, the one in the DN. Their order may differ between servers.
std::string get_name(const LdapEntry& entry, const std::vector<std::string>& attributes) {
  for (const std::string& attribute : attributes) {
    const std::vector<std::string>& values = entry.get_values(attribute);
    for (const std::string& value : values) {
      if (boost::istarts_with(entry.dn, fmt::format("{}={},", attribute, value))) return value;
    }
    if (!values.empty()) return std::ranges::min(values);
  }
  return "";
}

Result<std::string> get_entry_id(const LdapEntry& entry) {
  for (const std::string_view attribute : kIdAttributes) {
    const std::string id = get_text(entry, attribute);
    if (!id.empty()) return attribute == "objectGUID" ? boost::algorithm::hex_lower(id) : id;
  }
  return make_error(ErrorCode::kAccessDenied, "'{}' has none of {} that bind_dn may read", entry.dn,
                    fmt::join(kIdAttributes, ", "));
}

constexpr std::array kLockAttributes = {
    "userAccountControl",     "msDS-User-Account-Control-Computed",
    "accountExpires",         "nsAccountLock",
    "pwdAccountLockedTime",   "pwdEndTime",
    "krbPrincipalExpiration", "shadowExpire"};

bool is_locked(const LdapEntry& entry) {
  constexpr int64_t kDisabledFlag = 0x2;
  constexpr int64_t kLockoutFlag = 0x10;
  constexpr int64_t kSecondsFrom1601To1970 = 11'644'473'600;
  constexpr int64_t kTicksPerSecond = 10'000'000;
  const Duration now(get_wall_time_ns());
  const auto has_passed = [&](const char* attribute) {
    const std::string time = get_text(entry, attribute);
    return !time.empty() && time <= fmt::format("{:%Y%m%d%H%M%S}Z", fmt::gmtime(now / 1s));
  };
  const int64_t expiry_ticks = get_number(entry, "accountExpires");
  const int64_t expiry_day = get_number(entry, "shadowExpire");
  return (get_number(entry, "userAccountControl") & kDisabledFlag) != 0 ||
         (get_number(entry, "msDS-User-Account-Control-Computed") & kLockoutFlag) != 0 ||
         (expiry_ticks > 0 &&
          expiry_ticks / kTicksPerSecond - kSecondsFrom1601To1970 <= now / 1s) ||
         boost::iequals(get_text(entry, "nsAccountLock"), "true") ||
         !entry.get_values("pwdAccountLockedTime").empty() || has_passed("pwdEndTime") ||
         has_passed("krbPrincipalExpiration") || (expiry_day > 0 && expiry_day <= now / 24h);
}

class DirectoryReader {
 public:
  explicit DirectoryReader(const LdapConfig& config) : config_(config) {}

  Result<LdapDirectory> read_directory() {
    TRY_ASSIGN(const LdapConnection connection, LdapConnection::open(config_));
    std::vector<std::string> attributes = config_.name_attributes;
    attributes.insert(attributes.end(), {"uidNumber", "gidNumber"});
    attributes.insert(attributes.end(), kIdAttributes.begin(), kIdAttributes.end());
    attributes.insert(attributes.end(), kLockAttributes.begin(), kLockAttributes.end());
    TRY(connection.search_tree(config_.user_base, config_.user_filter, attributes,
                               std::bind_front(&DirectoryReader::add_user, this)));
    if (config_.group_base.empty()) return std::move(directory_);
    attributes = {"cn", "gidNumber", "member", "uniqueMember", "memberUid"};
    attributes.insert(attributes.end(), kIdAttributes.begin(), kIdAttributes.end());
    TRY(connection.search_tree(config_.group_base, config_.group_filter, attributes,
                               std::bind_front(&DirectoryReader::add_group, this)));
    TRY(flatten_groups());
    return std::move(directory_);
  }

 private:
  Result<uint32_t> add_principal(const LdapEntry& entry, LdapPrincipal principal) {
    if (directory_.size() >= kMaxEntryCount) {
      return make_error(ErrorCode::kTooLarge, "the directory has more than {} users and groups",
                        kMaxEntryCount);
    }
    TRY_ASSIGN(principal.entry_id, get_entry_id(entry));
    principal.dn = entry.dn;
    // An entry that moves during a paged search can appear twice.
    if (!entry_ids_.insert(principal.entry_id).second)
      return make_error(ErrorCode::kConflict, "the search returned the ID of '{}' twice", entry.dn);
    indexes_by_dn_.try_emplace(normalize_dn(entry.dn), directory_.size());
    directory_.push_back(std::move(principal));
    return directory_.size() - 1;
  }

  Result<> add_user(const LdapEntry& entry) {
    const int64_t uid_number = get_number(entry, "uidNumber");
    const std::string name = get_name(entry, config_.name_attributes);
    TRY_ASSIGN(const uint32_t index,
               add_principal(entry, {.name = name,
                                     .uid_number = std::in_range<int32_t>(uid_number)
                                                       ? static_cast<int32_t>(uid_number)
                                                       : 0,
                                     .is_locked = is_locked(entry)}));
    users_by_name_[name].push_back(index);
    if (const int64_t gid = get_number(entry, "gidNumber")) users_by_gid_[gid].push_back(index);
    return {};
  }

  Result<> add_group(const LdapEntry& entry) {
    // A user's entry can be its private group too.
    const auto same_entry = indexes_by_dn_.find(normalize_dn(entry.dn));
    if (same_entry != indexes_by_dn_.end() && !directory_[same_entry->second].is_group) return {};
    const std::string name = boost::replace_all_copy(get_name(entry, {"cn"}), " ", "-");
    TRY_ASSIGN(const uint32_t index, add_principal(entry, {.name = name, .is_group = true}));
    std::vector<uint32_t>& members = direct_members_[index];
    members = users_by_gid_[get_number(entry, "gidNumber")];
    for (const std::string& user : entry.get_values("memberUid")) {
      // A name that several entries have identifies nobody.
      const auto found = users_by_name_.find(user);
      if (found != users_by_name_.end() && found->second.size() == 1)
        members.push_back(found->second.front());
    }
    for (const char* attribute : {"member", "uniqueMember"}) {
      for (const std::string& value : entry.get_values(attribute)) {
        std::string dn = normalize_dn(value);
        const auto found = indexes_by_dn_.find(dn);
        if (found != indexes_by_dn_.end()) members.push_back(found->second);
        if (found == indexes_by_dn_.end()) unresolved_members_.emplace_back(index, std::move(dn));
      }
    }
    direct_member_count_ += members.size();
    return check_membership_count(direct_member_count_ + unresolved_members_.size());
  }

  static Result<> check_membership_count(size_t count) {
    if (count <= kMaxMembershipCount) return {};
    return make_error(ErrorCode::kTooLarge, "the directory has more than {} memberships",
                      kMaxMembershipCount);
  }

  // The cell's groups can be nested too, but not in a cycle.
  Result<> flatten_groups() {
    for (const auto& [group, dn] : unresolved_members_) {
      const auto found = indexes_by_dn_.find(dn);
      if (found != indexes_by_dn_.end()) direct_members_[group].push_back(found->second);
    }
    size_t count = 0;
    std::vector<uint32_t> visiting_groups(directory_.size(), UINT32_MAX);
    for (const auto& [group, direct_members] : direct_members_) {
      std::vector<uint32_t>& users = directory_[group].members;
      for (std::vector pending = {group}; !pending.empty(); ++count) {
        const uint32_t index = pending.back();
        pending.pop_back();
        if (std::exchange(visiting_groups[index], group) == group) continue;
        if (!directory_[index].is_group) {
          users.push_back(index);
          continue;
        }
        const std::vector<uint32_t>& members = direct_members_.at(index);
        pending.insert(pending.end(), members.begin(), members.end());
      }
      std::ranges::sort(users);
      TRY(check_membership_count(count));
    }
    return {};
  }

  const LdapConfig& config_;
  LdapDirectory directory_;
  std::unordered_set<std::string> entry_ids_;
  std::unordered_map<std::string, uint32_t> indexes_by_dn_;
  std::unordered_map<std::string, std::vector<uint32_t>> users_by_name_;
  std::unordered_map<int64_t, std::vector<uint32_t>> users_by_gid_;
  std::unordered_map<uint32_t, std::vector<uint32_t>> direct_members_;
  size_t direct_member_count_ = 0;
  // Groups that the search has yet to return, and entries outside the searches.
  std::vector<std::pair<uint32_t, std::string>> unresolved_members_;
};

}  // namespace

Result<LdapDirectory> read_ldap_directory(const LdapConfig& config) {
  return DirectoryReader(config).read_directory();
}

}  // namespace cellfs::cli
