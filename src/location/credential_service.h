// The calls that hand out tokens.
#pragma once

#include "location/database_service.h"

namespace cellfs::location {

struct CredentialOptions {
  std::string cell;
  Path signing_key_file;  // Read for each call, so that a new key needs no restart.
};

// Its coroutines run on the replica's loop.
class CredentialService {
 public:
  CredentialService(CredentialOptions options, Replica& replica, DatabaseService& database_service)
      : options_(std::move(options)), replica_(replica), database_service_(database_service) {}

  // Fails if a configured key cannot be used.
  [[nodiscard]] Result<> add_handlers(rpc::Server& server);

 private:
  Task<Reply<pb::IssueTokens>> serve(rpc::Call& call, pb::IssueTokens::Request request);
  Result<auth::TokenSigner> load_signer() const;

  const CredentialOptions options_;
  Replica& replica_;
  DatabaseService& database_service_;
  ThreadPool pool_{"credentials", 2};
};

}  // namespace cellfs::location
