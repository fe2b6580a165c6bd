#include <algorithm>

#include "base/names.h"
#include "base/repeated_field.h"
#include "location/database/operations.h"

namespace cellfs::location {
namespace {

constexpr int kMaxPersonalGroupCount = 100;
constexpr int kMaxDirectGroupCount = 5000;
constexpr int kMaxRevokedTokenCount = 1000;  // Unexpired ones.
constexpr int kRetainedExpiredTokenCount = 32;
constexpr int kMaxRetainedTokenCount = 2 * kMaxRevokedTokenCount + kRetainedExpiredTokenCount;

uint64_t get_elapsed_s(const Database& database) {
  return Duration(database.counters.elapsed_ns()) / 1s;
}

// A token that seems expired is valid again if the wall clock is ahead. So it stays until its
// lifetime has elapsed, and so do the latest expired ones, which may have no lifetime_s. Returns
// the number of unexpired tokens.
ptrdiff_t prune_revoked_tokens(const Transaction& transaction, pb::Principal& principal) {
  auto& tokens = *principal.mutable_revoked_tokens();
  std::sort(tokens.pointer_begin(), tokens.pointer_end(),
            [](const pb::RevokedToken* left, const pb::RevokedToken* right) {
              return std::pair(left->expiry_time_ns(), left->token_id()) >
                     std::pair(right->expiry_time_ns(), right->token_id());
            });
  const ptrdiff_t unexpired_count = std::ranges::count_if(tokens, [&](const auto& token) {
    return token.expiry_time_ns() >= transaction.command.time_ns();
  });
  const ptrdiff_t min_count =
      unexpired_count + (transaction.has_rule_version(2) ? kRetainedExpiredTokenCount : 0);
  const uint64_t elapsed_s = get_elapsed_s(transaction.database);
  for (pb::RevokedToken& token : std::exchange(tokens, {})) {
    // An import or a vouch can set the elapsed time back.
    token.set_revocation_elapsed_s(std::min(token.revocation_elapsed_s(), elapsed_s));
    const bool may_be_valid = transaction.has_rule_version(3) && token.lifetime_s() != 0 &&
                              elapsed_s - token.revocation_elapsed_s() <= token.lifetime_s();
    if (tokens.size() < min_count || may_be_valid) tokens.Add(std::move(token));
  }
  return unexpired_count;
}

bool is_system_principal(const pb::Principal& principal) {
  return principal.name().starts_with("system:") ||
         PrincipalId{principal.id()} == auth::kAnonymousUser;
}

// Its members follow from tokens alone.
bool is_implicit_group(int32_t id) {
  return PrincipalId{id} == auth::kAnyUserGroup ||
         PrincipalId{id} == auth::kAuthenticatedUsersGroup;
}

Result<pb::Principal> copy_principal(const Database& database, const std::string& name) {
  if (const pb::Principal* principal = database.directory.find_by_name(name)) return *principal;
  return make_error(ErrorCode::kNotFound, "no such user or group: {:.128}", name);
}

// A user may change their own record, and a group's owner the group's.
Result<> check_control(const Transaction& transaction, const pb::Principal& principal) {
  if (transaction.has_role(pb::ROLE_ADMINISTRATOR) ||
      (!is_system_principal(principal) &&
       transaction.is_caller(principal.id() > 0 ? principal.id() : principal.owner()))) {
    return {};
  }
  return make_error(ErrorCode::kAccessDenied,
                    "only the owner of {} or an administrator can change it", principal.name());
}

Result<> check_personal_group(const Transaction& transaction, const pb::NewPrincipal& group) {
  const std::string& caller = transaction.command.user_name();
  if (!group.is_group() || group.id() != 0 || !group.name().starts_with(caller + ":") ||
      transaction.has_role(pb::ROLE_SERVER)) {
    return make_error(ErrorCode::kAccessDenied,
                      "{0} is no administrator, and can create only groups named '{0}:NAME'",
                      caller);
  }
  const auto& ids = transaction.database.directory.get_ids_by_name();
  if (std::distance(ids.lower_bound(caller + ":"), ids.lower_bound(caller + ";")) >=
      kMaxPersonalGroupCount) {
    return make_error(ErrorCode::kQuotaExceeded, "{} already has {} groups", caller,
                      kMaxPersonalGroupCount);
  }
  return {};
}

int32_t allocate_principal_id(Database& database, bool is_group) {
  pb::DatabaseCounters& counters = database.counters;
  const int32_t step = is_group ? -1 : 1;
  int32_t id = (is_group ? counters.last_group_id() : counters.last_user_id()) + step;
  while (database.directory.find_by_id(id)) id += step;
  is_group ? counters.set_last_group_id(id) : counters.set_last_user_id(id);
  return id;
}

bool is_imported(pb::IdOrigin origin) {
  return origin == pb::ID_ORIGIN_AFS || origin == pb::ID_ORIGIN_AFS_DOTTED;
}

Result<> reserve_id(const Transaction& transaction, int32_t id) {
  if (!transaction.has_role(pb::ROLE_OPERATOR) && !transaction.has_role(pb::ROLE_BACKUP)) {
    return make_error(ErrorCode::kAccessDenied, "only those who import volumes can reserve IDs");
  }
  if (id == 0 || transaction.database.directory.find_by_id(id)) {
    return make_error(ErrorCode::kConflict, "ID {} is not free", id);
  }
  pb::Principal reservation;
  reservation.set_id(id);
  reservation.set_is_removed(true);
  reservation.set_origin(pb::ID_ORIGIN_RESERVED);
  store_principal(transaction.database, std::move(reservation));
  return {};
}

// Records whether the holder of an ID is the one who has it in OpenAFS.
void classify_holder(Database& database, const pb::NewPrincipal& imported) {
  const pb::Principal* holder = database.directory.find_by_id(imported.id());
  if (!holder || holder->is_removed()) return;
  pb::Principal classified = *holder;
  if (holder->name() == imported.name()) {
    classified.set_origin(imported.origin());
  } else if (!is_imported(holder->origin())) {
    classified.set_origin(pb::ID_ORIGIN_LOCAL);
  }
  if (classified.origin() != holder->origin()) store_principal(database, std::move(classified));
}

Result<> check_new_name(const Database& database, const std::string& name, bool is_group) {
  TRY((is_group ? validate_group_name : validate_user_name)(name));
  if (database.directory.find_by_name(name))
    return make_error(ErrorCode::kExists, "a user or group named {} exists", name);
  if (name == "system" || name.starts_with("system:"))
    return make_error(ErrorCode::kInvalidArgument, "the name {} is reserved", name);
  return {};
}

Result<> create_principal(const Transaction& transaction, const pb::NewPrincipal& request) {
  Database& database = transaction.database;
  if (request.origin() == pb::ID_ORIGIN_RESERVED) return reserve_id(transaction, request.id());
  const char* kind = request.is_group() ? "group" : "user";
  TRY((request.is_group() ? validate_group_name : validate_user_name)(request.name()));
  if (!transaction.has_role(pb::ROLE_ADMINISTRATOR))
    TRY(check_personal_group(transaction, request));
  if (is_imported(request.origin())) classify_holder(database, request);
  TRY(check_new_name(database, request.name(), request.is_group()));
  if (request.id() != 0 && (request.id() < 0) != request.is_group()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid {} ID {}: users are positive and groups negative", kind,
                      request.id());
  }
  if (const pb::Principal* holder = database.directory.find_by_id(request.id())) {
    if (holder->origin() != pb::ID_ORIGIN_RESERVED) {
      return make_error(ErrorCode::kConflict, "ID {} belongs to {}", request.id(), holder->name());
    }
    if (!is_imported(request.origin())) {
      return make_error(ErrorCode::kConflict,
                        "ID {} has rights in an imported OpenAFS volume, so only `cellfs user "
                        "import-afs` can assign it",
                        request.id());
    }
  }
  pb::Principal principal;
  principal.set_id(request.id() != 0 ? request.id()
                                     : allocate_principal_id(database, request.is_group()));
  principal.set_name(request.name());
  principal.set_origin(request.origin());
  if (request.is_group()) {
    principal.set_owner(request.owner() != 0 ? request.owner() : transaction.command.user());
  }
  store_principal(database, std::move(principal));
  return {};
}

Result<> check_update(const Transaction& transaction, const pb::Principal& principal,
                      const pb::UpdatePrincipal::Request& request) {
  TRY(check_control(transaction, principal));
  const bool is_user = principal.id() > 0;
  const bool changes_access = request.has_is_disabled() || request.is_removed();
  if (is_system_principal(principal) &&
      (changes_access || request.revokes_all_tokens() || !request.owner().empty())) {
    return make_error(ErrorCode::kNotPermitted, "{} is built in", principal.name());
  }
  if (changes_access && principal.id() == transaction.command.user()) {
    return make_error(ErrorCode::kNotPermitted, "users cannot disable or remove themselves");
  }
  if (is_user ? !request.owner().empty()
              : request.has_is_disabled() || request.revokes_all_tokens() ||
                    request.has_revoked_token()) {
    return make_error(ErrorCode::kInvalidArgument, "{} is a {}", principal.name(),
                      is_user ? "user" : "group");
  }
  return {};
}

bool is_removed_group(const Database& database, int32_t id) {
  const pb::Principal* group = database.directory.find_by_id(id);
  return group != nullptr && group->is_removed();
}

Result<> check_membership(const Database& database, const pb::Principal& group,
                          const pb::Principal& member) {
  if (is_implicit_group(member.id()) || (is_system_principal(member) && member.id() > 0)) {
    return make_error(ErrorCode::kNotPermitted, "{} cannot be a member of a group", member.name());
  }
  if (member.id() == group.id() ||
      (member.id() < 0 && std::ranges::binary_search(database.directory.list_groups(group.id()),
                                                     PrincipalId{member.id()}))) {
    return make_error(ErrorCode::kInvalidArgument, "adding {} to {} would create a cycle",
                      member.name(), group.name());
  }
  const auto group_count =
      std::count_if(member.groups().begin(), member.groups().end(),
                    [&](int32_t id) { return !is_removed_group(database, id); });
  if (group_count >= kMaxDirectGroupCount) {
    return make_error(ErrorCode::kTooLarge, "{} is already in {} groups", member.name(),
                      kMaxDirectGroupCount);
  }
  return {};
}

void set_membership(const Transaction& transaction, int32_t group_id, const std::string& name,
                    bool is_member) {
  Database& database = transaction.database;
  pb::Principal member = *database.directory.find_by_name(name);
  const bool was_member =
      erase_elements(*member.mutable_groups(), [&](int32_t id) { return id == group_id; });
  erase_elements(*member.mutable_groups(),
                 [&](int32_t id) { return is_removed_group(database, id); });
  if (is_member) {
    member.add_groups(group_id);
  } else if (PrincipalId{group_id} == auth::kAdministratorsGroup) {
    member.set_revocation_time_ns(transaction.command.time_ns());
  }
  if (is_member != was_member) store_principal(database, std::move(member));
}

Result<pb::Principal> make_linked_principal(Database& database,
                                            const pb::SyncPrincipals::Change& change) {
  TRY(check_new_name(database, change.name(), change.is_group()));
  const bool is_id_free = !change.is_group() && change.preferred_id() > 0 &&
                          database.directory.find_by_id(change.preferred_id()) == nullptr;
  pb::Principal principal;
  principal.set_id(is_id_free ? change.preferred_id()
                              : allocate_principal_id(database, change.is_group()));
  principal.set_name(change.name());
  if (change.is_group()) principal.set_owner(std::to_underlying(auth::kAdministratorsGroup));
  return principal;
}

Result<pb::Principal> copy_linked_principal(const Transaction& transaction,
                                            const pb::SyncPrincipals::Change& change) {
  const pb::Principal* stored = transaction.database.directory.find_by_id(change.id());
  if (!stored || stored->is_removed() || stored->ldap().entry_id() != change.expected_entry_id()) {
    return make_error(ErrorCode::kConflict, "ID {} was removed or linked to another LDAP entry",
                      change.id());
  }
  if (is_system_principal(*stored) || PrincipalId{stored->id()} == auth::kInitialAdministrator ||
      stored->id() == transaction.command.user()) {
    return make_error(ErrorCode::kNotPermitted, "a sync cannot change {}", stored->name());
  }
  pb::Principal principal = *stored;
  if (!change.name().empty() && change.name() != stored->name()) {
    TRY(check_new_name(transaction.database, change.name(), stored->id() < 0));
    principal.set_name(change.name());
  }
  return principal;
}

// Returns the principal's ID.
Result<int32_t> sync_principal(const Transaction& transaction,
                               const pb::SyncPrincipals::Change& change) {
  constexpr size_t kMaxEntryIdBytes = 128;
  const std::string& entry_id =
      change.entry_id().empty() ? change.expected_entry_id() : change.entry_id();
  if (entry_id.empty() || entry_id.size() > kMaxEntryIdBytes) {
    return make_error(ErrorCode::kInvalidArgument, "entry_id must have 1 to {} bytes",
                      kMaxEntryIdBytes);
  }
  if (!change.home_name().empty()) TRY(validate_user_name(change.home_name()));
  TRY_ASSIGN(pb::Principal principal, change.id() == 0
                                          ? make_linked_principal(transaction.database, change)
                                          : copy_linked_principal(transaction, change));
  pb::LdapLink& link = *principal.mutable_ldap();
  link.set_entry_id(entry_id);
  if (!change.home_name().empty()) link.set_home_name(change.home_name());
  const bool may_change_state = !principal.is_disabled() || link.is_disabled_by_sync();
  if (change.has_is_disabled() && principal.id() > 0 && may_change_state) {
    principal.set_is_disabled(change.is_disabled());
    link.set_is_disabled_by_sync(change.is_disabled());
    if (change.is_disabled()) principal.set_revocation_time_ns(transaction.command.time_ns());
  }
  const int32_t id = principal.id();
  store_principal(transaction.database, std::move(principal));
  return id;
}

}  // namespace

Result<> check_sync_id(const Transaction& transaction, uint64_t sync_id) {
  if (sync_id == 0 || sync_id == transaction.database.counters.sync_id() ||
      !transaction.has_rule_version(8)) {
    return {};
  }
  return make_error(ErrorCode::kFenced, "a later `user sync` has begun, and takes over");
}

Reply<pb::SyncPrincipals> execute(const Transaction& transaction,
                                  const pb::SyncPrincipals::Request& request) {
  TRY(check_batch_size(request.changes_size()));
  if (request.begins_sync() && transaction.has_rule_version(8))
    transaction.database.counters.set_sync_id(request.sync_id());
  TRY(check_sync_id(transaction, request.sync_id()));
  pb::SyncPrincipals::Reply reply;
  for (const pb::SyncPrincipals::Change& change : request.changes()) {
    pb::PrincipalResult& result = *reply.add_results();
    const Result<int32_t> id = sync_principal(transaction, change);
    if (id) result.mutable_principal()->set_id(*id);
    if (!id) *result.mutable_error() = to_proto(id.error());
  }
  return reply;
}

Reply<pb::CreatePrincipals> execute(const Transaction& transaction,
                                    const pb::CreatePrincipals::Request& request) {
  TRY(check_batch_size(request.principals_size()));
  pb::CreatePrincipals::Reply reply;
  for (const pb::NewPrincipal& principal : request.principals()) {
    pb::PrincipalResult& result = *reply.add_results();
    const Result<> created = create_principal(transaction, principal);
    if (!created) *result.mutable_error() = to_proto(created.error());
    if (const auto* stored = transaction.database.directory.find_by_name(principal.name())) {
      result.mutable_principal()->set_id(stored->id());
      result.mutable_principal()->set_name(stored->name());
    }
  }
  return reply;
}

Reply<pb::UpdatePrincipal> execute(const Transaction& transaction,
                                   const pb::UpdatePrincipal::Request& request) {
  TRY_ASSIGN(pb::Principal principal, copy_principal(transaction.database, request.name()));
  TRY(check_update(transaction, principal, request));
  if (!request.owner().empty()) {
    TRY_ASSIGN(const pb::Principal owner, copy_principal(transaction.database, request.owner()));
    principal.set_owner(owner.id());
  }
  if (request.has_is_disabled()) principal.set_is_disabled(request.is_disabled());
  if (request.has_is_disabled() && principal.has_ldap() && transaction.has_rule_version(7))
    principal.mutable_ldap()->clear_is_disabled_by_sync();
  principal.set_is_removed(request.is_removed());
  if (request.has_revoked_token()) {
    pb::RevokedToken& token = *principal.add_revoked_tokens() = request.revoked_token();
    token.set_revocation_elapsed_s(
        transaction.has_rule_version(3) ? get_elapsed_s(transaction.database) : 0);
  }
  if (request.revokes_all_tokens()) {
    principal.set_token_epoch(principal.token_epoch() + 1);
    principal.clear_revoked_tokens();
  }
  if (request.revokes_all_tokens() || request.is_disabled() || request.is_removed())
    principal.set_revocation_time_ns(transaction.command.time_ns());
  const bool exceeds_limit = prune_revoked_tokens(transaction, principal) > kMaxRevokedTokenCount ||
                             principal.revoked_tokens_size() > kMaxRetainedTokenCount;
  // A clock that steps back can exceed the limit too, which must not prevent `user disable`.
  if (exceeds_limit && (request.has_revoked_token() || !transaction.has_rule_version(3))) {
    return make_error(ErrorCode::kTooLarge,
                      "{} has {} revoked tokens: revoke all with `cellfs user revoke`",
                      principal.name(), kMaxRevokedTokenCount);
  }
  store_principal(transaction.database, std::move(principal));
  return {};
}

Reply<pb::ChangeGroupMembers> execute(const Transaction& transaction,
                                      const pb::ChangeGroupMembers::Request& request) {
  Database& database = transaction.database;
  TRY(check_batch_size(request.added_members_size() + request.removed_members_size()));
  TRY(check_sync_id(transaction, request.sync_id()));
  TRY_ASSIGN(const pb::Principal group, copy_principal(database, request.group()));
  if (group.id() > 0 || is_implicit_group(group.id())) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a group with a member list",
                      group.name());
  }
  TRY(check_control(transaction, group));
  for (const std::string& name : request.removed_members()) {
    TRY_ASSIGN(const pb::Principal member, copy_principal(database, name));
    if (!find_element(member.groups(), group.id())) {
      return make_error(ErrorCode::kNotFound, "{} is not a direct member of {}", name,
                        group.name());
    }
  }
  for (const std::string& name : request.added_members()) {
    TRY_ASSIGN(const pb::Principal member, copy_principal(database, name));
    TRY(check_membership(database, group, member));
  }
  for (const std::string& name : request.removed_members()) {
    set_membership(transaction, group.id(), name, /*is_member=*/false);
  }
  for (const std::string& name : request.added_members()) {
    set_membership(transaction, group.id(), name, /*is_member=*/true);
  }
  return {};
}

}  // namespace cellfs::location
