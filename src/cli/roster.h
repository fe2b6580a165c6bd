// Makes the users in groups match those that a file of accounts lists for them.
#pragma once

#include <map>
#include <set>

#include "cli/account_file.h"
#include "cli/context.h"

namespace cellfs::cli {

struct MembershipChanges {
  std::set<std::string> added_users;
  std::vector<std::string> removed_users;
  size_t kept_user_count = 0;
};

using RosterChanges = std::map<std::string, MembershipChanges>;  // By group.

// Covers the groups that `accounts` name, and `other_groups`, which must exist. Members that are
// groups stay.
Task<Result<RosterChanges>> compare_roster(Context& context, const std::vector<Account>& accounts,
                                           const std::vector<std::string>& other_groups);

// Refuses to add a user to a group that is, through other groups, in a system group with a role.
Task<Result<>> check_no_role_is_granted(Context& context, const std::vector<Account>& accounts);

// A truncated file looks like many removals. Without `max_removal_count`, which counts all groups,
// each group may lose a fifth of its users, or two.
Result<> check_removal_count(const RosterChanges& changes,
                             std::optional<uint64_t> max_removal_count);

// An error is kOutcomeUnknown.
Task<Result<>> remove_unlisted_members(Context& context, const RosterChanges& changes,
                                       TimePoint deadline);

}  // namespace cellfs::cli
