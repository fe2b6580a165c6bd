#include "location/credential_service.h"

#include "auth/kerberos.h"
#include "base/log.h"
#include "base/names.h"
#include "base/random.h"
#include "base/repeated_field.h"
#include "base/units.h"

namespace cellfs::location {
namespace {

constexpr Duration kDefaultTokenLifetime = std::chrono::days(30);
constexpr Duration kDefaultJobTokenLifetime = std::chrono::days(7);
constexpr uint32_t kJobTokenRuleVersion = 7;
constexpr Duration kInvitationLifetime = 24h;
constexpr Duration kServerTokenLifetime = std::chrono::years(10);

using CredentialMethods =
    MethodList<pb::IssueTokens, pb::LogIn, pb::RenewToken, pb::LogOut, pb::InviteServer,
               pb::EnrolServer, pb::ListTokenKeys, pb::IssueJobToken, pb::IssueGatewayToken>;

Result<std::string> get_client_name(const CellConfig& cell, const LocationServerConfig& options,
                                    const auth::KerberosContext& context) {
  const auto& [client, service] = context;
  if (service.name != auth::get_service_name(cell.name)) {
    return make_error(ErrorCode::kUnauthenticated, "the ticket is for {}, not for {}", service.name,
                      auth::get_service_name(cell.name));
  }
  if (client.realm != service.realm && std::ranges::count(options.realms, client.realm) == 0) {
    return make_error(ErrorCode::kUnauthenticated, "cell {} does not accept users of realm {}",
                      cell.name, client.realm);
  }
  return client.name;
}

// OpenAFS knows alice/admin as alice.admin and host/web.example.edu as rcmd.web, and so refuses the
// principal alice.admin. Imported users keep that mapping.
Result<std::string> map_client_name(const auth::Directory& directory, const std::string& name) {
  if (const pb::Principal* user = directory.find_by_name(name)) {
    if (user->origin() != pb::ID_ORIGIN_AFS || !name.contains('.')) return name;
    return make_error(ErrorCode::kUnauthenticated,
                      "user {} is from OpenAFS, where the dot stands for a principal's '/'", name);
  }
  const size_t separator = name.find('/');
  if (separator == std::string::npos) return name;
  const std::string primary = name.substr(0, separator);
  const std::string instance = name.substr(separator + 1);
  const pb::Principal* user =
      directory.find_by_name(primary == "host" ? "rcmd." + instance.substr(0, instance.find('.'))
                                               : primary + "." + instance);
  const bool is_mapped =
      user != nullptr && (user->origin() == pb::ID_ORIGIN_AFS_DOTTED ||
                          (user->origin() == pb::ID_ORIGIN_AFS && !primary.contains('.')));
  return is_mapped ? user->name() : name;
}

}  // namespace

Result<> CredentialService::add_handlers(rpc::Server& server) {
  TRY(load_signer());
  if (!options_.keytab_file.empty()) TRY(File::open(options_.keytab_file, O_RDONLY));
  CredentialMethods::visit_each([&]<typename Method> {
    server.add_handler<Method>([this](rpc::Call call, Method::Request request) {
      database_service_.dispatch_call(
          std::move(call), std::move(request),
          [this](rpc::Call& call, auto request) { return this->serve(call, std::move(request)); });
    });
  });
  return {};
}

Result<auth::TokenSigner> CredentialService::load_signer() const {
  TRY_ASSIGN(const std::string pem, read_file(options_.signing_key_file));
  return auth::TokenSigner::create(cell_.name, pem);
}

// Callers replace valid tokens with the new ones, so no member may issue an invalid one.
Result<auth::TokenSigner> CredentialService::load_trusted_signer() const {
  TRY_ASSIGN(auth::TokenSigner signer, load_signer());
  if (authenticator_.get_verifier()->get_keys_by_id().contains(signer.get_key_id())) return signer;
  return make_error(ErrorCode::kUnavailable,
                    "the cell does not trust key {:016x}: replace {} on this location server",
                    signer.get_key_id(), options_.signing_key_file.string());
}

Task<Result<std::string>> CredentialService::sign_token(const pb::TokenClaims& claims,
                                                        Duration lifetime) {
  return run_on_pool([this, claims, lifetime]() -> Result<std::string> {
    TRY_ASSIGN(const auth::TokenSigner signer, load_trusted_signer());
    return signer.issue_token(claims, lifetime);
  });
}

Task<Result<pb::TokenClaims>> CredentialService::verify_token(const std::string& token,
                                                              auth::TokenKind kind) {
  CO_TRY_ASSIGN(const pb::TokenClaims claims, co_await run_on_pool([&] {
                  return authenticator_.get_verifier()->verify_token(token, kind);
                }));
  CO_TRY(state_machine_.get_database().directory.resolve_claims(claims));
  co_return claims;
}

Task<Reply<pb::IssueTokens>> CredentialService::serve(rpc::Call& call,
                                                      pb::IssueTokens::Request request) {
  const Duration lifetime =
      request.lifetime_s() != 0 ? request.lifetime_s() * 1s : kDefaultTokenLifetime;
  const bool is_gateway = request.is_gateway();
  CO_TRY_ASSIGN(auto reply, co_await database_service_.write<pb::IssueTokens>(
                                call.get_identity(), std::move(request), call.get_deadline()));
  co_return co_await run_on_pool([&]() -> Reply<pb::IssueTokens> {
    TRY_ASSIGN(const auth::TokenSigner signer, load_trusted_signer());
    for (pb::TokenClaims& claims : *reply.mutable_claims()) {
      claims.set_is_gateway(is_gateway);
      reply.add_tokens(signer.issue_token(claims, lifetime));
    }
    return std::move(reply);
  });
}

Task<Reply<pb::IssueJobToken>> CredentialService::serve(rpc::Call& call,
                                                        pb::IssueJobToken::Request request) {
  const auth::Identity& caller = call.get_identity();
  // A chain of job tokens would outlast job_token_limit.
  if (caller.delegation == auth::Delegation::kJob)
    co_return make_error(ErrorCode::kNotPermitted, "a job token cannot issue another: log in");
  CO_TRY(validate_job_name(request.job_name()));
  const Duration limit =
      request.renewal_limit_s() != 0 ? request.renewal_limit_s() * 1s : options_.job_token_limit;
  const Duration lifetime = request.lifetime_s() != 0 ? request.lifetime_s() * 1s
                                                      : std::min(kDefaultJobTokenLifetime, limit);
  if (limit < 1s || std::max(limit, lifetime) > options_.job_token_limit) {
    co_return make_error(ErrorCode::kNotPermitted,
                         "the cell's job_token_limit allows a job token to last until {}",
                         format_wall_time(get_wall_time_ns() + options_.job_token_limit.count()));
  }
  if (lifetime > limit)
    co_return make_error(ErrorCode::kInvalidArgument, "the lifetime exceeds the renewal limit");
  CO_TRY(co_await state_machine_.synchronize(call.get_deadline()));
  if (get_common_rule_version(state_machine_.get_database()) < kJobTokenRuleVersion) {
    co_return make_error(ErrorCode::kUnsupportedVersion,
                         "job tokens need release 0.7.0 on every location server");
  }
  request.set_renewal_limit_s(limit / 1s);
  request.set_token_id(generate_random_id());
  *request.mutable_caller() = auth::get_revocation_claims(caller);
  CO_TRY_ASSIGN(auto reply, co_await database_service_.write<pb::IssueJobToken>(
                                caller, std::move(request), call.get_deadline()));
  CO_TRY_ASSIGN(*reply.mutable_token(), co_await sign_token(reply.claims(), lifetime));
  co_return reply;
}

// This member may have missed a change. Every server applies it to the token at each use.
Task<Reply<pb::IssueGatewayToken>> CredentialService::serve(
    rpc::Call& call, pb::IssueGatewayToken::Request request) {
  CO_TRY(validate_user_name(request.user()));
  if (!state_machine_.get_database().directory.find_by_name(request.user()))
    std::ignore = co_await state_machine_.synchronize(call.get_deadline());
  CO_TRY_ASSIGN(pb::TokenClaims claims,
                state_machine_.get_database().directory.make_claims(request.user()));
  *claims.mutable_gateway() = auth::get_revocation_claims(call.get_identity());
  // kUnauthenticated would be taken for a refusal of the gateway's own token.
  if (const auto identity = state_machine_.get_database().directory.resolve_claims(claims);
      !identity)
    co_return make_error(ErrorCode::kNotPermitted, "{}", identity.error().message);
  pb::IssueGatewayToken::Reply reply;
  CO_TRY_ASSIGN(*reply.mutable_token(),
                co_await sign_token(claims, options_.gateway_token_lifetime));
  co_return reply;
}

// Logins and renewals work without a majority. A revocation that this member has missed also covers
// the tokens that it issues.
Task<Reply<pb::LogIn>> CredentialService::serve(rpc::Call& call, pb::LogIn::Request request) {
  if (options_.keytab_file.empty()) {
    co_return make_error(ErrorCode::kNotPermitted,
                         "cell {} has no Kerberos login: ask an administrator for a token",
                         cell_.name);
  }
  CO_TRY_ASSIGN(const auth::KerberosContext context, co_await run_on_pool([&] {
                  return auth::accept_kerberos_context(options_.keytab_file,
                                                       request.context_token(),
                                                       call.get_peer()->get_channel_binding());
                }));
  CO_TRY_ASSIGN(const std::string client_name, get_client_name(cell_, options_, context));
  std::ignore = co_await state_machine_.synchronize(call.get_deadline());
  CO_TRY_ASSIGN(const std::string name,
                map_client_name(state_machine_.get_database().directory, client_name));
  CO_TRY_ASSIGN(pb::TokenClaims claims, state_machine_.get_database().directory.make_claims(name));
  if (options_.renewal_limit > options_.login_lifetime)
    claims.set_renewal_limit_ns(get_wall_time_ns() + options_.renewal_limit.count());
  pb::LogIn::Reply reply;
  CO_TRY_ASSIGN(*reply.mutable_token(), co_await sign_token(claims, options_.login_lifetime));
  log_info("{}@{} logged in as {}", client_name, context.client.realm, name);
  co_return reply;
}

Task<Reply<pb::RenewToken>> CredentialService::serve(rpc::Call& /*call*/,
                                                     pb::RenewToken::Request request) {
  CO_TRY_ASSIGN(const auto claims,
                co_await verify_token(request.token(), auth::TokenKind::kAccess));
  if (claims.renewal_limit_ns() <= claims.expiry_time_ns()) {
    co_return make_error(ErrorCode::kNotPermitted, "the token cannot be renewed: log in again");
  }
  const Duration lifetime = claims.job_name().empty()
                                ? options_.login_lifetime
                                : Duration(claims.expiry_time_ns() - claims.issue_time_ns());
  pb::RenewToken::Reply reply;
  CO_TRY_ASSIGN(*reply.mutable_token(), co_await sign_token(claims, lifetime));
  co_return reply;
}

Task<Reply<pb::LogOut>> CredentialService::serve(rpc::Call& call, pb::LogOut::Request request) {
  CO_TRY_ASSIGN(const pb::TokenClaims claims, co_await run_on_pool([&] {
                  return authenticator_.get_verifier()->verify_signature(request.token(),
                                                                         auth::TokenKind::kAccess);
                }));
  if (!claims.roles().empty())
    co_return make_error(ErrorCode::kNotPermitted, "the token is not from a login");
  CO_TRY(co_await state_machine_.synchronize(call.get_deadline()));
  const pb::Principal* user = state_machine_.get_database().directory.find_by_id(claims.user());
  // An expired token is revoked too, because the wall clock may be ahead.
  if (!user || user->name() != claims.name() || auth::is_token_revoked(*user, claims))
    co_return pb::LogOut::Reply{};
  pb::UpdatePrincipal::Request update;
  *update.mutable_request_id() = request.request_id();
  update.set_name(claims.name());
  *update.mutable_revoked_token() = auth::make_revoked_token(claims);
  CO_TRY(co_await database_service_.write<pb::UpdatePrincipal>(auth::make_identity(claims), update,
                                                               call.get_deadline()));
  co_return pb::LogOut::Reply{};
}

Task<Reply<pb::InviteServer>> CredentialService::serve(rpc::Call& call,
                                                       pb::InviteServer::Request request) {
  CO_TRY_ASSIGN(auto reply, co_await database_service_.write<pb::InviteServer>(
                                call.get_identity(), std::move(request), call.get_deadline()));
  CO_TRY_ASSIGN(*reply.mutable_invitation(),
                co_await sign_token(reply.claims(), kInvitationLifetime));
  co_return reply;
}

Task<Reply<pb::EnrolServer>> CredentialService::serve(rpc::Call& call,
                                                      pb::EnrolServer::Request request) {
  CO_TRY(co_await state_machine_.synchronize(call.get_deadline()));
  pb::TokenClaims claims;
  if (request.invitation().empty()) {
    CO_TRY_ASSIGN(claims, co_await verify_token(request.token(), auth::TokenKind::kAccess));
  } else {
    CO_TRY_ASSIGN(claims, co_await redeem_invitation(request, call.get_deadline()));
  }
  if (PrincipalId{claims.user()} != auth::kServerUser) {
    co_return make_error(ErrorCode::kAccessDenied, "{} is not a server", claims.name());
  }
  log_info("issuing credentials to server {}", claims.name());
  co_return co_await run_on_pool([&] { return issue_server_credentials(claims, request); });
}

// Returns the claims of the new server's token.
Task<Result<pb::TokenClaims>> CredentialService::redeem_invitation(
    const pb::EnrolServer::Request& request, TimePoint deadline) {
  CO_TRY_ASSIGN(const auto invitation,
                co_await verify_token(request.invitation(), auth::TokenKind::kInvitation));
  pb::TokenClaims claims;
  claims.set_user(std::to_underlying(auth::kServerUser));
  claims.set_name(invitation.name());
  *claims.mutable_roles() = invitation.invited_roles();
  // The node's tokens stay valid if this member cannot issue new ones.
  CO_TRY(co_await run_on_pool([&] { return issue_server_credentials(claims, request); }));
  pb::RevokeServer::Request revocation;
  *revocation.mutable_request_id() = request.request_id();
  revocation.set_server(invitation.name());
  revocation.set_expected_epoch(invitation.epoch());
  CO_TRY_ASSIGN(const auto revoked, co_await database_service_.write<pb::RevokeServer>(
                                        auth::make_identity(claims), revocation, deadline));
  claims.set_epoch(revoked.token_epoch());
  co_return claims;
}

Reply<pb::EnrolServer> CredentialService::issue_server_credentials(
    const pb::TokenClaims& claims, const pb::EnrolServer::Request& request) const {
  auth::CertifiedKey authority;
  TRY_ASSIGN(authority.certificate_pem, read_file(cell_.certificate_authority_file));
  TRY_ASSIGN(authority.private_key_pem,
             read_file(auth::get_authority_key_path(options_.signing_key_file)));
  TRY_ASSIGN(const auth::TokenSigner signer, load_trusted_signer());
  pb::EnrolServer::Reply reply;
  TRY_ASSIGN(*reply.mutable_certificate(),
             auth::certify_server_key(authority, claims.name(), request.public_key()));
  reply.set_token(signer.issue_token(claims, kServerTokenLifetime));
  const auto verifier = authenticator_.get_verifier();
  for (const auto& [id, key] : verifier->get_keys_by_id()) {
    *reply.mutable_token_keys() += auth::encode_public_key(key);
  }
  if (!request.invitation().empty() && find_element(claims.roles(), pb::ROLE_LOCATION)) {
    TRY_ASSIGN(*reply.mutable_token_signing_key(), read_file(options_.signing_key_file));
    reply.set_authority_key(authority.private_key_pem);
  }
  return reply;
}

Task<Reply<pb::ListTokenKeys>> CredentialService::serve(rpc::Call& /*call*/,
                                                        pb::ListTokenKeys::Request /*request*/) {
  CO_TRY_ASSIGN(const auto signer, co_await run_on_pool([this] { return load_signer(); }));
  pb::ListTokenKeys::Reply reply;
  reply.set_signing_key_id(signer.get_key_id());
  const auto verifier = authenticator_.get_verifier();
  for (const auto& [id, key] : verifier->get_keys_by_id()) reply.add_key_ids(id);
  co_return reply;
}

}  // namespace cellfs::location
