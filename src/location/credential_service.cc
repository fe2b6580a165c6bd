#include "location/credential_service.h"

namespace cellfs::location {
namespace {

constexpr Duration kDefaultTokenLifetime = std::chrono::days(30);

}  // namespace

Result<> CredentialService::add_handlers(rpc::Server& server) {
  TRY(load_signer());
  MethodList<pb::IssueTokens>::visit_each([&]<typename Method> {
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
  return auth::TokenSigner::create(options_.cell, pem);
}

Task<Reply<pb::IssueTokens>> CredentialService::serve(rpc::Call& call,
                                                      pb::IssueTokens::Request request) {
  const Duration lifetime =
      request.lifetime_s() != 0 ? request.lifetime_s() * 1s : kDefaultTokenLifetime;
  CO_TRY_ASSIGN(auto reply, co_await database_service_.write<pb::IssueTokens>(
                                call.get_identity(), std::move(request), call.get_deadline()));
  co_return co_await rpc::run_on_pool(replica_.get_loop(), pool_, [&]() -> Reply<pb::IssueTokens> {
    TRY_ASSIGN(const auth::TokenSigner signer, load_signer());
    for (const pb::TokenClaims& claims : reply.claims()) {
      reply.add_tokens(signer.issue_token(claims, lifetime));
    }
    return std::move(reply);
  });
}

}  // namespace cellfs::location
