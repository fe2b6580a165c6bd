// What makes the cell's users and groups match an LDAP directory. Pure functions.
//
// A sync changes only principals that are linked to an entry. It follows the entry's ID, never its
// name, and removes no principal.
#pragma once

#include "auth/directory.h"
#include "cli/roster.h"
#include "cli/sync/ldap_directory.h"

namespace cellfs::cli {

struct SyncStep {
  std::string action;  // For people, as are the next two.
  std::string name;
  std::string detail;
  pb::SyncPrincipals::Change change;
};

struct SyncPlan {
  // In an order in which each name is free when it is needed, and lost access ends first.
  std::vector<SyncStep> steps;
  RosterChanges memberships;          // With the present names.
  std::vector<std::string> problems;  // Entries that are left out.

  size_t active_user_count = 0;    // Linked and enabled, before the steps.
  size_t affected_user_count = 0;  // Those of them that are disabled or renamed.
  size_t membership_count = 0;     // Of the users who remain in the directory, before the steps.
  size_t ended_membership_count = 0;
};

struct SyncOptions {
  PrincipalId caller{};
  bool adopts = false;  // Links an existing principal to the entry that has its name.
  bool creates = true;  // Otherwise entries without a principal are ignored.
};

SyncPlan plan_sync(const LdapDirectory& ldap, const auth::Directory& cell,
                   const SyncOptions& options);

// A wrong filter or missing rights look like many departures.
Result<> check_plan_size(const SyncPlan& plan, std::optional<uint64_t> max_removal_count);

// What a principal is called once another entry has taken `name`.
std::string make_former_name(const std::string& name, int32_t id);
bool has_former_name(const pb::Principal& principal);

// Changes nothing, and fails if the principal's link has changed.
pb::SyncPrincipals::Change make_sync_change(const pb::Principal& principal);

}  // namespace cellfs::cli
