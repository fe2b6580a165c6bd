#include "auth/directory.h"

#include <set>

#include "auth/token.h"
#include "base/repeated_field.h"

namespace cellfs::auth {
namespace {

constexpr std::pair<PrincipalId, pb::Role> kRolesByGroup[] = {
    {kAdministratorsGroup, pb::ROLE_ADMINISTRATOR},
    {kOperatorsGroup, pb::ROLE_OPERATOR},
    {kBackupGroup, pb::ROLE_BACKUP},
};

uint32_t get_token_epoch(const pb::Principal& user, const std::string& token_name) {
  const auto* server = find_element(user.server_epochs(), token_name, &pb::ServerEpoch::server);
  return server ? server->token_epoch() : user.token_epoch();
}

// The holder of the cell's secrets must be able to recover from any earlier revocation.
bool is_issued_offline_after_revocation(const pb::Principal& user, const pb::TokenClaims& claims) {
  const auto* server = find_element(user.server_epochs(), claims.name(), &pb::ServerEpoch::server);
  return claims.offline_issue_time_ns() >
         (server ? server->revocation_time_ns() : user.revocation_time_ns());
}

bool is_token_id_revoked(const pb::Principal& user, const pb::TokenClaims& claims) {
  return find_element(user.revoked_tokens(), claims.token_id(), &pb::RevokedToken::token_id) !=
         nullptr;
}

Result<> check_account(const pb::Principal& user, const pb::TokenClaims& claims) {
  // After a loss of the database, another account can have the ID.
  if (claims.roles().empty() && claims.name() != user.name()) {
    return make_error(ErrorCode::kUnauthenticated, "the ID {} no longer belongs to user {}",
                      user.id(), claims.name());
  }
  if (is_token_revoked(user, claims)) {
    if (user.is_removed())
      return make_error(ErrorCode::kUnauthenticated, "user {} is removed", user.name());
    auto error =
        make_error(ErrorCode::kUnauthenticated, "the token of {} is revoked", claims.name());
    if (is_token_id_revoked(user, claims)) error.error().detail = kLoggedOutDetail;
    return error;
  }
  if (user.is_disabled() && !is_issued_offline_after_revocation(user, claims))
    return make_error(ErrorCode::kUnauthenticated, "user {} is disabled", user.name());
  return {};
}

// Evaluated at every use, so that a role that the user gains later ends the token.
Result<> check_gateway_limits(const Directory& directory, const pb::TokenClaims& claims,
                              const Identity& identity) {
  constexpr uint32_t kOrdinaryRoleMask = 1U << pb::ROLE_ANYONE | 1U << pb::ROLE_USER;
  if (identity.role_mask != kOrdinaryRoleMask) {
    return make_error(
        ErrorCode::kUnauthenticated,
        "a gateway cannot act as {}, who has the administrator, operator or backup role",
        claims.name());
  }
  const pb::Principal* gateway = directory.find_by_id(claims.gateway().user());
  return gateway ? check_account(*gateway, claims.gateway()) : Result<>();
}

}  // namespace

bool is_token_revoked(const pb::Principal& user, const pb::TokenClaims& claims) {
  if (is_token_id_revoked(user, claims)) return true;
  return !is_issued_offline_after_revocation(user, claims) &&
         (user.is_removed() || claims.epoch() < get_token_epoch(user, claims.name()));
}

pb::RevokedToken make_revoked_token(const pb::TokenClaims& claims) {
  pb::RevokedToken token;
  token.set_token_id(claims.token_id());
  token.set_expiry_time_ns(get_final_expiry_time_ns(claims));
  // Rounds up, and cannot overflow for unverified claims.
  token.set_lifetime_s(Duration(token.expiry_time_ns()) / 1s -
                       Duration(claims.issue_time_ns()) / 1s + 1);
  return token;
}

std::vector<pb::TokenClaims> list_job_tokens(const pb::Principal& user, int64_t time_ns) {
  std::vector<pb::TokenClaims> tokens;
  for (const pb::TokenClaims& token : user.job_tokens()) {
    if (token.renewal_limit_ns() > time_ns && !is_token_revoked(user, token))
      tokens.push_back(token);
  }
  return tokens;
}

void Directory::put(pb::Principal principal) {
  pb::Principal& record = principals_[principal.id()];
  if (find_by_name(record.name()) == &record) ids_by_name_.erase(record.name());
  ids_by_generation_.erase(record.generation());
  record = std::move(principal);
  if (!record.is_removed()) ids_by_name_[record.name()] = record.id();
  ids_by_generation_[record.generation()] = record.id();
  if (is_automatic_id(record.id()))
    id_range_ = std::minmax({id_range_.first, id_range_.second, record.id()});
}

const pb::Principal* Directory::find_by_id(int32_t id) const {
  const auto entry = principals_.find(id);
  return entry == principals_.end() ? nullptr : &entry->second;
}

const pb::Principal* Directory::find_by_name(const std::string& name) const {
  const auto entry = ids_by_name_.find(name);
  return entry == ids_by_name_.end() ? nullptr : find_by_id(entry->second);
}

std::vector<PrincipalId> Directory::list_groups(int32_t id) const {
  std::set<PrincipalId> groups;
  std::vector<const pb::Principal*> unvisited;
  if (const pb::Principal* principal = find_by_id(id)) unvisited.push_back(principal);
  while (!unvisited.empty()) {
    const pb::Principal* member = unvisited.back();
    unvisited.pop_back();
    for (const int32_t group_id : member->groups()) {
      const pb::Principal* group = find_by_id(group_id);
      if (group && !group->is_removed() && groups.insert(PrincipalId{group_id}).second) {
        unvisited.push_back(group);
      }
    }
  }
  return {groups.begin(), groups.end()};
}

uint32_t Directory::get_server_epoch(const std::string& server) const {
  return get_token_epoch(principals_.at(std::to_underlying(kServerUser)), server);
}

Result<pb::TokenClaims> Directory::make_claims(const std::string& user_name) const {
  const pb::Principal* user = find_by_name(user_name);
  if (!user || user->id() < 0 || PrincipalId{user->id()} == kAnonymousUser ||
      PrincipalId{user->id()} == kServerUser) {
    return make_error(ErrorCode::kNotFound, "no such user: {}", user_name);
  }
  if (user->is_disabled())
    return make_error(ErrorCode::kNotPermitted, "user {} is disabled", user_name);
  pb::TokenClaims claims;
  claims.set_user(user->id());
  claims.set_name(user_name);
  claims.set_epoch(user->token_epoch());
  return claims;
}

Result<Identity> Directory::resolve_claims(const pb::TokenClaims& claims) const {
  pb::TokenClaims extended_claims = claims;
  if (const pb::Principal* user = find_by_id(claims.user())) {
    TRY(check_account(*user, claims));
    if (PrincipalId{user->id()} == kInitialAdministrator &&
        !is_issued_offline_after_revocation(*user, claims)) {
      extended_claims.clear_roles();
    }
  }
  std::vector<PrincipalId> groups = list_groups(claims.user());
  for (const auto& [group, role] : kRolesByGroup) {
    // A batch system's staff can read a job token, and a role could issue tokens without its limit.
    if (!claims.job_name().empty()) std::erase(groups, group);
    if (std::ranges::binary_search(groups, group)) extended_claims.add_roles(role);
  }
  Identity identity = make_identity(extended_claims);
  const std::vector<PrincipalId> system_groups = std::exchange(identity.groups, {});
  std::ranges::set_union(system_groups, groups, std::back_inserter(identity.groups));
  if (claims.has_gateway()) TRY(check_gateway_limits(*this, claims, identity));
  return identity;
}

}  // namespace cellfs::auth
