// The calls that hand out tokens and certificates.
#pragma once

#include "base/server_config.h"
#include "location/database_service.h"

namespace cellfs::location {

// Key files are read for each call, so that a new key needs no restart.
// Its coroutines run on the state machine's loop, and leave files and cryptography to a pool.
class CredentialService {
 public:
  CredentialService(CellConfig cell, LocationServerConfig options,
                    const auth::DirectoryAuthenticator& authenticator, StateMachine& state_machine,
                    DatabaseService& database_service)
      : cell_(std::move(cell)),
        options_(std::move(options)),
        authenticator_(authenticator),
        state_machine_(state_machine),
        database_service_(database_service) {}

  // Fails if the signing key cannot be used.
  [[nodiscard]] Result<> add_handlers(rpc::Server& server);

 private:
  Task<Reply<pb::IssueTokens>> serve(rpc::Call& call, pb::IssueTokens::Request request);
  Task<Reply<pb::IssueJobToken>> serve(rpc::Call& call, pb::IssueJobToken::Request request);
  Task<Reply<pb::IssueGatewayToken>> serve(rpc::Call& call, pb::IssueGatewayToken::Request request);
  Task<Reply<pb::LogIn>> serve(rpc::Call& call, pb::LogIn::Request request);
  Task<Reply<pb::RenewToken>> serve(rpc::Call& call, pb::RenewToken::Request request);
  Task<Reply<pb::LogOut>> serve(rpc::Call& call, pb::LogOut::Request request);
  Task<Reply<pb::InviteServer>> serve(rpc::Call& call, pb::InviteServer::Request request);
  Task<Reply<pb::EnrolServer>> serve(rpc::Call& call, pb::EnrolServer::Request request);
  Task<Reply<pb::ListTokenKeys>> serve(rpc::Call& call, pb::ListTokenKeys::Request request);

  auto run_on_pool(auto work) {
    return cellfs::run_on_pool(state_machine_.get_loop(), pool_, std::move(work));
  }
  Task<Result<std::string>> sign_token(const pb::TokenClaims& claims, Duration lifetime);
  Task<Result<pb::TokenClaims>> verify_token(const std::string& token, auth::TokenKind kind);
  Task<Result<pb::TokenClaims>> redeem_invitation(const pb::EnrolServer::Request& request,
                                                  TimePoint deadline);
  // These block.
  Result<auth::TokenSigner> load_signer() const;
  Result<auth::TokenSigner> load_trusted_signer() const;
  Reply<pb::EnrolServer> issue_server_credentials(const pb::TokenClaims& claims,
                                                  const pb::EnrolServer::Request& request) const;

  const CellConfig cell_;
  const LocationServerConfig options_;
  const auth::DirectoryAuthenticator& authenticator_;
  StateMachine& state_machine_;
  DatabaseService& database_service_;
  ThreadPool pool_{"credentials", 2};
};

}  // namespace cellfs::location
