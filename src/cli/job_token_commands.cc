// cellfs token issue, list and revoke: a user's tokens for batch jobs.
#include <nlohmann/json.hpp>

#include "auth/directory.h"
#include "auth/token.h"
#include "base/repeated_field.h"
#include "base/units.h"
#include "cli/context.h"
#include "cli/output.h"
#include "location_client/identity_calls.h"
#include "location_client/token_renewal.h"

namespace cellfs::cli {
namespace {

// 0 selects the cell's default.
Result<uint32_t> convert_to_seconds(std::string_view option, std::optional<Duration> duration) {
  if (!duration) return 0;
  if (*duration >= 1s && *duration <= std::chrono::years(30)) return *duration / 1s;
  return make_error(ErrorCode::kInvalidArgument, "{} must be from 1 second to 30 years", option);
}

// An empty `user` is the caller.
Task<Result<std::vector<pb::TokenClaims>>> read_job_tokens(Context& context, std::string user) {
  const TimePoint deadline = context.get_deadline();
  CO_TRY_ASSIGN(const auto caller, co_await context.location.read<pb::GetIdentity>({}, deadline));
  if (user.empty()) user = caller.name();
  if (user != caller.name() && !find_element(caller.roles(), pb::ROLE_OPERATOR))
    co_return make_error(ErrorCode::kAccessDenied, "only operators can see others' job tokens");
  pb::LookupPrincipals::Request request;
  request.add_names(user);
  request.set_requires_linearizable(true);
  CO_TRY_ASSIGN(const auto reply,
                co_await context.location.read<pb::LookupPrincipals>(request, deadline));
  if (reply.principals(0).id() <= 0)
    co_return make_error(ErrorCode::kNotFound, "no such user: {}", user);
  co_return auth::list_job_tokens(reply.principals(0), get_wall_time_ns());
}

class IssueJobToken : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", job_name_, "Your name for the token");
    arguments.add_optional("--output", output_path_,
                           "The token file to write, with mode 0600 (default: standard output)");
    arguments.add_optional("--lifetime", lifetime_,
                           "How long it lasts without a renewal, as in a queue (default: 7d)");
    arguments.add_optional("--renewable-for", renewal_limit_,
                           "How long it lasts with renewals (default: the cell's limit)");
  }

  Task<Result<>> run(Context& context) override {
    pb::IssueJobToken::Request request;
    request.set_job_name(job_name_);
    CO_TRY_ASSIGN(const uint32_t lifetime_s, convert_to_seconds("--lifetime", lifetime_));
    CO_TRY_ASSIGN(const uint32_t limit_s, convert_to_seconds("--renewable-for", renewal_limit_));
    request.set_lifetime_s(lifetime_s);
    request.set_renewal_limit_s(limit_s);
    // Before the call, so that an unwritable path leaves no token that nobody has.
    std::optional<ReplacementFile> file;
    if (!output_path_.empty()) {
      CO_TRY_ASSIGN(ReplacementFile created, client::create_credential_file(output_path_));
      file.emplace(std::move(created));
    }
    CO_TRY_ASSIGN(const auto reply, co_await context.location.write<pb::IssueJobToken>(
                                        request, context.get_deadline()));
    const std::string line = reply.token() + "\n";
    if (!file) co_return open_standard_output().write(line);
    CO_TRY(file->get_file().write(line));
    co_return file->commit();
  }

  std::string job_name_;
  Path output_path_;
  std::optional<Duration> lifetime_;
  std::optional<Duration> renewal_limit_;
};

class ListJobTokens : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("--user", user_, "For operators: another user");
  }

  Task<Result<>> run(Context& context) override {
    CO_TRY_ASSIGN(const auto tokens, co_await read_job_tokens(context, user_));
    Json rows = Json::array();
    for (const pb::TokenClaims& token : tokens) {
      rows.push_back({{"name", token.job_name()},
                      {"issued", format_wall_time(token.issue_time_ns())},
                      {"renewable_until", format_wall_time(token.renewal_limit_ns())}});
    }
    print_result(rows, context.options.prints_json);
    co_return {};
  }

  std::string user_;
};

class RevokeJobToken : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", job_name_, "From `cellfs token list`");
    arguments.add_optional("--user", user_, "For administrators: another user");
  }

  Task<Result<>> run(Context& context) override {
    CO_TRY_ASSIGN(const auto tokens, co_await read_job_tokens(context, user_));
    const auto* token = find_element(tokens, job_name_, &pb::TokenClaims::job_name);
    if (!token) co_return make_error(ErrorCode::kNotFound, "no job token named {}", job_name_);
    co_return co_await client::revoke_token(context.location, *token, context.get_deadline());
  }

  std::string job_name_;
  std::string user_;
};

const Registration<IssueJobToken> kIssue("token issue",
                                         "Issue a token for a batch job, which outlives a logout",
                                         "cellfs token issue simulation --output job.token");
const Registration<ListJobTokens> kList("token list", "List your job tokens", "cellfs token list");
const Registration<RevokeJobToken> kRevoke("token revoke", "Revoke a job token and its renewals",
                                           "cellfs token revoke simulation");

}  // namespace
}  // namespace cellfs::cli
