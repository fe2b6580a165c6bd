// The commands that issue and revoke tokens.
#include "auth/token.h"
#include "cli/context.h"
#include "location_client/identity_calls.h"
#include "location_client/token_renewal.h"

namespace cellfs::cli {
namespace {

class IssueToken : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("USER", user_, "The user");
    arguments.add_required("--output", output_path_, "The token file to write, with mode 0600");
    arguments.add_optional("--lifetime", lifetime_, "Default: 30d");
    arguments.add_flag("--gateway", is_gateway_,
                       "The token can obtain tokens for all ordinary users");
  }

  Task<Result<>> run(Context& context) override {
    if (lifetime_ < 1s || lifetime_ > std::chrono::years(30)) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "--lifetime must be from 1 second to 30 years");
    }
    pb::IssueTokens::Request request;
    request.add_users(user_);
    request.set_lifetime_s(lifetime_ / 1s);
    request.set_is_gateway(is_gateway_);
    CO_TRY_ASSIGN(const auto reply, co_await context.location.write<pb::IssueTokens>(
                                        request, context.get_deadline()));
    if (reply.claims(0).is_gateway() != is_gateway_) {
      co_return make_error(ErrorCode::kUnsupportedVersion,
                           "--gateway needs release 0.7.0 on every server");
    }
    co_return client::write_token_file(output_path_, reply.tokens(0));
  }

  std::string user_;
  Path output_path_;
  Duration lifetime_ = std::chrono::days(30);
  bool is_gateway_ = false;
};

class RevokeToken : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("FILE", path_, "The token");
  }

  Task<Result<>> run(Context& context) override {
    CO_TRY_ASSIGN(const std::string token, client::read_token_file(path_));
    CO_TRY_ASSIGN(const pb::TokenClaims claims, auth::decode_token(token));
    co_return co_await client::revoke_token(context.location, claims, context.get_deadline());
  }

  Path path_;
};

const Registration<RevokeToken> kRevoke("user revoke-token", "Revoke one token",
                                        "cellfs user revoke-token alice.token");
const Registration<IssueToken> kIssue("user token", "Issue a token for a user",
                                      "cellfs user token alice --output alice.token");

}  // namespace
}  // namespace cellfs::cli
