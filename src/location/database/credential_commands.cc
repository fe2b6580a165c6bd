#include "auth/certificate.h"
#include "auth/token.h"
#include "base/repeated_field.h"
#include "location/database/operations.h"

namespace cellfs::location {
namespace {

constexpr int kMaxAddedKeyCount = 16;
constexpr size_t kMaxJobTokenCount = 100;  // Of one user.

// Retiring the key of the members' own tokens would end the majority that is needed to undo it.
Result<> check_key_is_unused(const Transaction& transaction, uint64_t key_id) {
  if (transaction.command.token_key_id() == key_id) {
    return make_error(ErrorCode::kConflict, "key {:016x} signed your own token: use a new token",
                      key_id);
  }
  for (const auto& [name, server] : transaction.database.servers) {
    if (server.token_key_id() != key_id) continue;
    return make_error(
        ErrorCode::kConflict,
        "key {:016x} signed the token of {}: run `cellfs server renew` there and restart it",
        key_id, name);
  }
  return {};
}

}  // namespace

void erase_retired_keys(pb::TokenKeys& keys) {
  erase_elements(*keys.mutable_added_public_keys(), [&](const std::string& key) {
    return find_element(keys.retired_key_ids(), *auth::get_public_key_id(key)) != nullptr;
  });
}

Reply<pb::InviteServer> execute(const Transaction& transaction,
                                const pb::InviteServer::Request& request) {
  TRY(auth::validate_node_name(request.server()));
  const auto is_server_role = [](int role) {
    return role == pb::ROLE_SERVER || role == pb::ROLE_LOCATION || role == pb::ROLE_BACKUP;
  };
  if (request.roles().empty() ||
      !std::all_of(request.roles().begin(), request.roles().end(), is_server_role)) {
    return make_error(ErrorCode::kInvalidArgument, "expected the server, location or backup role");
  }
  pb::InviteServer::Reply reply;
  pb::TokenClaims& claims = *reply.mutable_claims();
  claims.set_name(request.server());
  claims.set_epoch(transaction.database.directory.get_server_epoch(request.server()));
  *claims.mutable_invited_roles() = request.roles();
  return reply;
}

Reply<pb::RevokeServer> execute(const Transaction& transaction,
                                const pb::RevokeServer::Request& request) {
  TRY(auth::validate_node_name(request.server()));
  const auth::Directory& directory = transaction.database.directory;
  const uint32_t epoch = directory.get_server_epoch(request.server());
  if (request.has_expected_epoch() && request.expected_epoch() != epoch) {
    return make_error(ErrorCode::kStale, "the invitation of {} was already used or revoked",
                      request.server());
  }
  pb::Principal user = *directory.find_by_id(std::to_underlying(auth::kServerUser));
  const auto* stored =
      find_element(user.server_epochs(), request.server(), &pb::ServerEpoch::server);
  pb::ServerEpoch entry = stored ? *stored : pb::ServerEpoch();
  entry.set_server(request.server());
  if (request.has_lost_enrolment() && transaction.has_rule_version(5)) {
    entry.set_token_epoch(std::max(epoch, request.lost_enrolment().token_epoch()));
    entry.set_revocation_time_ns(
        std::max(entry.revocation_time_ns(), request.lost_enrolment().revocation_time_ns()));
  } else {
    entry.set_token_epoch(std::max(epoch, entry.lost_token_epoch()) + 1);
    entry.set_revocation_time_ns(transaction.command.time_ns());
  }
  erase_elements(*user.mutable_server_epochs(),
                 [&](const auto& other) { return other.server() == request.server(); });
  *user.add_server_epochs() = entry;
  store_principal(transaction.database, std::move(user));
  pb::RevokeServer::Reply reply;
  reply.set_token_epoch(entry.token_epoch());
  return reply;
}

Reply<pb::IssueTokens> execute(const Transaction& transaction,
                               const pb::IssueTokens::Request& request) {
  TRY(check_batch_size(request.users_size()));
  pb::IssueTokens::Reply reply;
  for (const std::string& name : request.users()) {
    TRY_ASSIGN(*reply.add_claims(), transaction.database.directory.make_claims(name));
  }
  return reply;
}

Reply<pb::IssueJobToken> execute(const Transaction& transaction,
                                 const pb::IssueJobToken::Request& request) {
  const auth::Directory& directory = transaction.database.directory;
  const pb::TokenClaims& caller = request.caller();
  const pb::Principal* stored = directory.find_by_id(caller.user());
  if (!stored || stored->name() != caller.name())
    return make_error(ErrorCode::kNotPermitted, "{} is not a user", caller.name());
  // The member that authenticated the caller may not have had the revocation yet.
  TRY(directory.resolve_claims(caller));
  pb::IssueJobToken::Reply reply;
  pb::TokenClaims& claims = *reply.mutable_claims();
  TRY_ASSIGN(claims, directory.make_claims(caller.name()));
  const int64_t time_ns = transaction.command.time_ns();
  claims.set_job_name(request.job_name());
  claims.set_token_id(request.token_id());
  claims.set_issue_time_ns(time_ns);
  claims.set_renewal_limit_ns(time_ns + Duration(request.renewal_limit_s() * 1s).count());

  std::vector<pb::TokenClaims> tokens = auth::list_job_tokens(*stored, time_ns);
  if (find_element(tokens, request.job_name(), &pb::TokenClaims::job_name)) {
    return make_error(ErrorCode::kExists,
                      "{} has a job token named {}: revoke it, or choose another name",
                      caller.name(), request.job_name());
  }
  if (tokens.size() >= kMaxJobTokenCount) {
    return make_error(ErrorCode::kQuotaExceeded,
                      "{} has {} job tokens: revoke one, or give several jobs the same token",
                      caller.name(), kMaxJobTokenCount);
  }
  tokens.push_back(claims);
  pb::Principal user = *stored;
  user.mutable_job_tokens()->Assign(tokens.begin(), tokens.end());
  store_principal(transaction.database, std::move(user));
  return reply;
}

Reply<pb::UpdateTokenKeys> execute(const Transaction& transaction,
                                   const pb::UpdateTokenKeys::Request& request) {
  pb::UpdateTokenKeys::Reply reply;
  pb::TokenKeys& keys = *reply.mutable_token_keys() = transaction.database.token_keys;
  if (!request.added_public_key().empty() &&
      !find_element(keys.added_public_keys(), request.added_public_key())) {
    TRY(auth::get_public_key_id(request.added_public_key()));
    keys.add_added_public_keys(request.added_public_key());
  }
  if (request.retired_key_id() != 0) {
    TRY(check_key_is_unused(transaction, request.retired_key_id()));
    keys.add_retired_key_ids(request.retired_key_id());
  }
  erase_retired_keys(keys);
  if (keys.added_public_keys_size() > kMaxAddedKeyCount) {
    return make_error(ErrorCode::kTooLarge, "the cell has {} added keys: retire one first",
                      kMaxAddedKeyCount);
  }
  keys.set_generation(transaction.database.allocate_generation());
  transaction.database.token_keys = keys;
  return reply;
}

}  // namespace cellfs::location
