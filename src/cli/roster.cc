#include "cli/roster.h"

#include "auth/identity.h"
#include "location_client/identity_calls.h"

namespace cellfs::cli {
namespace {

Task<Result<std::vector<pb::Principal>>> list_members(Context& context, int32_t group_id) {
  return client::list_principals(context.location, group_id, client::Consistency::kLinearizable,
                                 context.get_deadline(10min));
}

// As if every group were empty.
RosterChanges list_additions(const std::vector<Account>& accounts) {
  RosterChanges changes;
  for (const Account& account : accounts) {
    for (const std::string& group : account.groups) changes[group].added_users.insert(account.user);
  }
  return changes;
}

// `changes.added_users` starts as the roster.
Task<Result<>> compare_members(Context& context, int32_t group_id, MembershipChanges& changes) {
  CO_TRY_ASSIGN(const auto members, co_await list_members(context, group_id));
  for (const pb::Principal& member : members) {
    if (changes.added_users.erase(member.name()) != 0) {
      ++changes.kept_user_count;
    } else if (member.id() > 0) {
      changes.removed_users.push_back(member.name());
    }
  }
  co_return {};
}

}  // namespace

Task<Result<RosterChanges>> compare_roster(Context& context, const std::vector<Account>& accounts,
                                           const std::vector<std::string>& other_groups) {
  RosterChanges changes = list_additions(accounts);
  for (const std::string& group : other_groups) changes.try_emplace(group);
  for (auto& [name, group_changes] : changes) {
    CO_TRY(check_roster_group(name));
    const auto group =
        co_await client::find_principal(context.location, name, context.get_deadline(10min));
    const bool is_new =
        !group && group.error().code == ErrorCode::kNotFound && !group_changes.added_users.empty();
    if (is_new) continue;
    CO_TRY(group);
    if (group->id() > 0)
      co_return make_error(ErrorCode::kInvalidArgument, "{} is not a group", name);
    CO_TRY(co_await compare_members(context, group->id(), group_changes));
  }
  co_return changes;
}

Task<Result<>> check_no_role_is_granted(Context& context, const std::vector<Account>& accounts) {
  RosterChanges listed = list_additions(accounts);
  if (listed.empty()) co_return {};
  std::set<int32_t> visited_ids;
  std::vector<int32_t> pending_ids = {std::to_underlying(auth::kAdministratorsGroup),
                                      std::to_underlying(auth::kOperatorsGroup),
                                      std::to_underlying(auth::kBackupGroup)};
  while (!pending_ids.empty()) {
    const int32_t group_id = pending_ids.back();
    pending_ids.pop_back();
    CO_TRY_ASSIGN(const auto members, co_await list_members(context, group_id));
    for (const pb::Principal& member : members) {
      if (member.id() > 0 || !visited_ids.insert(member.id()).second) continue;
      pending_ids.push_back(member.id());
      const auto changes = listed.find(member.name());
      if (changes == listed.end()) continue;
      CO_TRY(co_await compare_members(context, member.id(), changes->second));
      if (changes->second.added_users.empty()) continue;
      co_return make_error(ErrorCode::kInvalidArgument,
                           "a roster cannot add {} to {}, because a system group gives its members "
                           "a role: use `cellfs group add`",
                           *changes->second.added_users.begin(), member.name());
    }
  }
  co_return {};
}

Result<> check_removal_count(const RosterChanges& changes,
                             std::optional<uint64_t> max_removal_count) {
  size_t total_count = 0;
  for (const auto& [name, members] : changes) total_count += members.removed_users.size();
  if (max_removal_count) {
    if (total_count <= *max_removal_count) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "the roster would remove {} memberships, but --max-removals is {}",
                      total_count, *max_removal_count);
  }
  for (const auto& [name, members] : changes) {
    const size_t removed_count = members.removed_users.size();
    const size_t user_count = removed_count + members.kept_user_count;
    if (removed_count <= std::max<size_t>(2, user_count / 5)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the roster would remove {} of the {} users of {}, so it may be truncated: "
                      "check it with --dry-run, and pass --max-removals {} if it is complete",
                      removed_count, user_count, name, total_count);
  }
  return {};
}

Task<Result<>> remove_unlisted_members(Context& context, const RosterChanges& changes,
                                       TimePoint deadline) {
  for (const auto& [name, group_changes] : changes) {
    for (std::span users = group_changes.removed_users; !users.empty();) {
      const auto batch = users.first(std::min(client::kLocationBatchSize, users.size()));
      users = users.subspan(batch.size());
      pb::ChangeGroupMembers::Request request;
      request.set_group(name);
      request.mutable_removed_members()->Add(batch.begin(), batch.end());
      const auto reply = co_await context.location.write<pb::ChangeGroupMembers>(request, deadline);
      if (!reply) {
        co_return make_error(ErrorCode::kOutcomeUnknown, "cannot remove members of {}: {}", name,
                             reply.error().message);
      }
    }
  }
  co_return {};
}

}  // namespace cellfs::cli
