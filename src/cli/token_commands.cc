// The commands that issue and revoke tokens.
#include "cli/context.h"
#include "client/identity_calls.h"

namespace cellfs::cli {
namespace {

class IssueToken : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("USER", user_, "The user");
    arguments.add_required("--output", output_path_, "The token file to write, with mode 0600");
    arguments.add_optional("--lifetime", lifetime_, "Default: 30d");
  }

  Task<Result<>> run(Context& context) override {
    if (lifetime_ < 1s || lifetime_ > std::chrono::years(30)) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "--lifetime must be from 1 second to 30 years");
    }
    pb::IssueTokens::Request request;
    request.add_users(user_);
    request.set_lifetime_s(lifetime_ / 1s);
    CO_TRY_ASSIGN(const auto reply, co_await context.location.write<pb::IssueTokens>(
                                        request, context.get_deadline()));
    co_return write_file_atomically(output_path_, reply.tokens(0) + "\n");
  }

  std::string user_;
  Path output_path_;
  Duration lifetime_ = std::chrono::days(30);
};

const Registration<IssueToken> kIssue("user token", "Issue a token for a user",
                                      "cellfs user token alice --output alice.token");

}  // namespace
}  // namespace cellfs::cli
