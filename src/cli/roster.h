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
};

using RosterChanges = std::map<std::string, MembershipChanges>;  // By group.

// Covers the groups that `accounts` name, and `other_groups`, which must exist. Members that are
// groups stay. System groups are refused, so that a roster cannot lock the administrators out.
Task<Result<RosterChanges>> compare_roster(Context& context, const std::vector<Account>& accounts,
                                           const std::vector<std::string>& other_groups);

// An error is kOutcomeUnknown.
Task<Result<>> remove_unlisted_members(Context& context, const RosterChanges& changes,
                                       TimePoint deadline);

}  // namespace cellfs::cli
