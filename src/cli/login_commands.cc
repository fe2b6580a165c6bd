// cellfs login, logout and whoami.
#include <nlohmann/json.hpp>

#include "auth/kerberos.h"
#include "auth/token.h"
#include "base/units.h"
#include "cli/home_volume.h"
#include "cli/output.h"
#include "cli/volume_calls.h"
#include "location_client/identity_calls.h"
#include "location_client/token_renewal.h"

namespace cellfs::cli {
namespace {

constexpr Duration kRetryDelay = 5s;
constexpr Duration kOutageRetryDelay = 1s;

bool is_outage(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kNoMajority ||
         code == ErrorCode::kTimeout || code == ErrorCode::kOutcomeUnknown;
}

Result<pb::TokenClaims> read_claims(const Path& token_path) {
  TRY_ASSIGN(const std::string token, client::read_token_file(token_path));
  return auth::decode_token(token);
}

Json describe_expiry(const pb::TokenClaims& claims) {
  const int64_t limit_ns = claims.renewal_limit_ns();
  return {{"user", claims.name()},
          {"expires", format_wall_time(claims.expiry_time_ns())},
          {"renewable_until", limit_ns != 0 ? Json(format_wall_time(limit_ns)) : Json()}};
}

class LogIn : public CellCommand {
  bool presents_token() const override { return false; }

  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("--keytab", kerberos_.keytab_file, "Use a keytab, not the ticket cache");
    arguments.add_optional("--principal", kerberos_.principal, "The Kerberos principal to use");
    arguments.add_optional("--realm", realm_, "The realm of the cell, if it is not the default");
    arguments.add_optional("--from-file", source_path_, "Install a token from an administrator");
    arguments.add_flag("--renew", renews_, "Renew the current token, without Kerberos");
    arguments.add_flag("--keep-alive", keeps_alive_, "Keep running and renewing, for a long job");
    arguments.add_flag("--wait", waits_, "Retry until --timeout while the cell is down");
    arguments.add_optional("--keep-token-of", kept_user_,
                           "Fail rather than replace this user's token with another user's");
  }

  Task<Result<>> run(Context& context) override {
    token_path_ = get_token_path(context.options, context.config);
    Result<> obtained = co_await obtain_token(context, context.get_deadline());
    while (waits_ && !obtained && is_outage(obtained.error().code) &&
           Clock::now() + kOutageRetryDelay < context.get_deadline()) {
      co_await context.loop.sleep_for(kOutageRetryDelay);
      obtained = co_await obtain_token(context, context.get_deadline());
    }
    CO_TRY(obtained);
    CO_TRY_ASSIGN(const pb::TokenClaims claims, read_claims(token_path_));
    print_result(describe_expiry(claims), context.options.prints_json);
    if (!renews_ && !waits_) co_await warn_of_home_quota(context);
    if (!keeps_alive_) co_return {};
    std::fflush(stdout);
    renews_ = kerberos_.keytab_file.empty();
    has_logged_in_ = true;
    co_return co_await keep_token_valid(context);
  }

  // Ends when the token expires or a logout removes it.
  Task<Result<>> keep_token_valid(Context& context) const {
    while (true) {
      CO_TRY_ASSIGN(const pb::TokenClaims claims, read_claims(token_path_));
      const Duration remaining_time(client::get_renewal_time_ns(claims) - get_wall_time_ns());
      if (remaining_time > 0s) {
        co_await context.loop.sleep_for(std::min(remaining_time, kRetryDelay));
      } else if (const Result<> renewed = co_await obtain_token(context, Clock::now() + 30s);
                 !renewed) {
        if (get_wall_time_ns() >= claims.expiry_time_ns()) co_return renewed;
        co_await context.loop.sleep_for(kRetryDelay);
      }
    }
  }

  Task<Result<>> obtain_token(Context& context, TimePoint deadline) const {
    if (renews_)
      co_return co_await client::renew_token_file(context.location, token_path_, deadline);
    if (const auto current = read_claims(token_path_); current && !current->roles().empty()) {
      co_return make_replacement_error(*current);
    }
    client::LocationClient& location = context.location;
    std::string token;
    if (source_path_.empty()) {
      CO_TRY(co_await location.read<pb::GetIdentity>({}, deadline));
      CO_TRY_ASSIGN(token,
                    co_await exchange_ticket(context, location.get_members().front(), deadline));
    } else {
      CO_TRY_ASSIGN(token, client::read_token_file(source_path_));
      CO_TRY(auth::decode_token(token));
      location.set_token(token);
      CO_TRY(co_await location.read<pb::GetIdentity>({}, deadline));
    }
    CO_TRY_ASSIGN(const pb::TokenClaims claims, auth::decode_token(token));
    const Result<pb::TokenClaims> current = read_claims(token_path_);
    // A logout in the meantime takes precedence.
    if (has_logged_in_) CO_TRY(current);
    if (current && current->name() == kept_user_ && claims.name() != kept_user_)
      co_return make_replacement_error(*current);
    co_return client::write_token_file(token_path_, token);
  }

  std::unexpected<Error> make_replacement_error(const pb::TokenClaims& current) const {
    return make_error(ErrorCode::kExists,
                      "{} holds the token of {}: name another file with --token-file",
                      token_path_.string(), current.name());
  }

  Task<Result<std::string>> exchange_ticket(Context& context, Endpoint member,
                                            TimePoint deadline) const {
    const auto channel = context.open_channel(std::move(member));
    CO_TRY(co_await channel->call_until_admitted<pb::GetIdentity>({}, deadline));  // Connects.
    const std::string service =
        auth::get_service_name(context.config.cell.name) + (realm_.empty() ? "" : "@" + realm_);
    pb::LogIn::Request request;
    CO_TRY_ASSIGN(*request.mutable_context_token(),
                  auth::start_kerberos_context(kerberos_, service, channel->get_channel_binding()));
    CO_TRY_ASSIGN(const auto reply,
                  co_await channel->call_until_admitted<pb::LogIn>(request, deadline));
    co_return reply.token();
  }

  auth::KerberosClient kerberos_;
  std::string realm_;
  std::string kept_user_;
  Path source_path_;
  Path token_path_;
  bool waits_ = false;
  bool renews_ = false;
  bool keeps_alive_ = false;
  bool has_logged_in_ = false;
};

class LogOut : public CellCommand {
  bool presents_token() const override { return false; }

  Task<Result<>> run(Context& context) override {
    const Path path = get_token_path(context.options, context.config);
    const Result<std::string> token = client::read_token_file(path);
    if (token ? token->empty() : token.error().code == ErrorCode::kNotFound) co_return {};
    CO_TRY(token);
    CO_TRY_ASSIGN(const pb::TokenClaims claims, auth::decode_token(*token));
    if (!claims.roles().empty()) {
      co_return make_error(ErrorCode::kNotPermitted,
                           "{} is not from a login: revoke it with `cellfs user revoke-token`",
                           path.string());
    }
    pb::LogOut::Request request;
    request.set_token(*token);
    const auto revoked =
        co_await context.location.write<pb::LogOut>(request, context.get_deadline());
    if (unlink(path.c_str()) != 0) co_return make_system_error(errno, "remove " + path.string());
    if (revoked) co_return {};
    co_return make_error(ErrorCode::kOutcomeUnknown,
                         "removed the token file, but copies of the token may still be valid: {}",
                         revoked.error().message);
  }
};

class ShowIdentity : public CellCommand {
  Task<Result<>> run(Context& context) override {
    CO_TRY_ASSIGN(const auto identity,
                  co_await context.location.read<pb::GetIdentity>({}, context.get_deadline()));
    Json result = {{"user", identity.name()},
                   {"id", identity.user()},
                   {"cell", context.config.cell.name},
                   {"groups", std::vector(identity.groups().begin(), identity.groups().end())}};
    for (const int role : identity.roles()) {
      result["roles"].push_back(shorten_enum_name(pb::Role_Name(role)));
    }
    if (const auto claims = auth::decode_token(context.credentials.token)) {
      result.update(describe_expiry(*claims));
    }
    print_result(result, context.options.prints_json);
    co_return {};
  }
};

const Registration<LogIn> kLogIn("login", "Exchange a Kerberos ticket for a token",
                                 "kinit alice && cellfs login");
const Registration<LogOut> kLogOut("logout", "Revoke and remove your token", "cellfs logout");
const Registration<ShowIdentity> kShow("whoami", "Show your user, groups, roles and token expiry",
                                       "cellfs whoami");

}  // namespace
}  // namespace cellfs::cli
