#include "cli/roster.h"

#include "location_client/identity_calls.h"

namespace cellfs::cli {
namespace {

// `changes.added_users` starts as the roster.
Task<Result<>> compare_members(Context& context, int32_t group_id, MembershipChanges& changes) {
  CO_TRY_ASSIGN(const auto members,
                co_await client::list_principals(context.location, group_id,
                                                 client::Consistency::kLinearizable,
                                                 context.get_deadline(10min)));
  for (const pb::Principal& member : members) {
    if (changes.added_users.erase(member.name()) == 0 && member.id() > 0) {
      changes.removed_users.push_back(member.name());
    }
  }
  co_return {};
}

}  // namespace

Task<Result<RosterChanges>> compare_roster(Context& context, const std::vector<Account>& accounts,
                                           const std::vector<std::string>& other_groups) {
  RosterChanges changes;
  for (const std::string& group : other_groups) changes.try_emplace(group);
  for (const Account& account : accounts) {
    for (const std::string& group : account.groups) changes[group].added_users.insert(account.user);
  }
  for (auto& [name, group_changes] : changes) {
    if (name.starts_with("system:")) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "--sync-groups does not change {}: use `cellfs group add` and `remove`",
                           name);
    }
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
