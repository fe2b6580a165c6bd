// `cellfs top`, `user cap` and `user uncap`. They use control channels, so they work in an
// overload.
#include <unistd.h>

#include <map>
#include <nlohmann/json.hpp>

#include "auth/identity.h"
#include "cli/context.h"
#include "cli/output.h"
#include "proto/control.pb.h"
#include "proto/identity.pb.h"

namespace cellfs::cli {
namespace {

constexpr Duration kControlTimeout = 2s;
constexpr Duration kNameLookupTimeout = 500ms;

template <typename Method>
using RepliesByServer = std::map<std::string, Result<typename Method::Reply>>;

// Empty if `counts` is.
std::string find_most_frequent(const google::protobuf::Map<std::string, uint64_t>& counts) {
  std::pair<uint64_t, std::string> maximum;
  for (const auto& [label, count] : counts) maximum = std::max(maximum, {count, label});
  return maximum.second;
}

class ControlCommand : public CellCommand {
 protected:
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("--server", server_name_, "One server. Default: every file server");
  }

  Task<Result<>> find_endpoints(Context& context) {
    if (!server_name_.empty()) {
      CO_TRY_ASSIGN(const auto server, co_await context.find_server(server_name_));
      endpoints_.push_back({server.name(), server.control_address()});
      co_return {};
    }
    CO_TRY_ASSIGN(const auto reply, co_await context.location.list_servers(
                                        client::Consistency::kAnyMember, context.get_deadline()));
    for (const pb::ServerEntry& server : reply.servers()) {
      if (server.kind() != pb::SERVER_KIND_FILE) continue;
      endpoints_.push_back({server.name(), server.control_address()});
    }
    co_return {};
  }

  template <typename Method>
  Task<RepliesByServer<Method>> call_servers(Context& context, Method::Request request,
                                             Duration timeout) {
    RepliesByServer<Method> replies;
    co_await run_concurrently(endpoints_.size(), endpoints_.size(), [&](size_t index) {
      return call_server<Method>(context.open_channel(endpoints_[index]), request, timeout,
                                 replies);
    });
    co_return replies;
  }

 private:
  template <typename Method>
  static Task<> call_server(std::unique_ptr<rpc::Channel> channel, const Method::Request& request,
                            Duration timeout, RepliesByServer<Method>& replies) {
    replies.emplace(channel->get_endpoint().name,
                    co_await channel->call<Method>(request, Clock::now() + timeout));
  }

  std::string server_name_;
  std::vector<Endpoint> endpoints_;
};

class ShowTop : public ControlCommand {
  void add_arguments(Arguments& arguments) override {
    ControlCommand::add_arguments(arguments);
    arguments.add_optional("--interval", interval_, "The duration of a sample. Default: 1s");
    arguments.add_optional("--count", sample_count_,
                           "The number of samples. Default: no limit on a terminal, otherwise 1");
    arguments.add_optional("--rows", row_count_, "The rows of each table. Default: 10");
  }

  Task<Result<>> run(Context& context) override {
    if (interval_ < 10ms || interval_ > 60s || row_count_ > 1000) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "--interval must be from 10ms to 60s, and --rows at most 1000");
    }
    CO_TRY(co_await find_endpoints(context));
    const bool is_live = isatty(STDOUT_FILENO) == 1 && !context.options.prints_json;
    for (uint64_t index = 0; index < sample_count_.value_or(is_live ? UINT64_MAX : 1); ++index) {
      CO_TRY_ASSIGN(const Json report, co_await take_sample(context));
      if (is_live) fmt::print("\033[H\033[J");  // Clears the screen.
      print_result(report, context.options.prints_json);
      std::fflush(stdout);
    }
    co_return {};
  }

  Task<Result<Json>> take_sample(Context& context) {
    pb::SampleLoad::Request request;
    request.set_duration_ms(to_milliseconds(interval_));
    request.set_max_row_count(row_count_);
    const auto replies = co_await call_servers<pb::SampleLoad>(
        context, request, interval_ + context.options.timeout.value_or(kControlTimeout));
    const auto has_failed = [](const auto& entry) { return !entry.second; };
    if (!replies.empty() && std::ranges::all_of(replies, has_failed))
      CO_TRY(replies.begin()->second);

    Json report;
    for (const char* key : {"servers", "users", "volumes", "clients", "caps", "errors"}) {
      report[key] = Json::array();
    }
    for (const auto& [server, reply] : replies) add_server(report, server, reply);
    for (const char* key : {"users", "volumes", "clients"}) keep_costliest_rows(report[key]);
    Json& volumes = report["volumes"];
    co_await run_concurrently(volumes.size(), volumes.size(), [&](size_t index) {
      return resolve_volume_name(context, volumes[index]);
    });
    co_return report;
  }

  void add_server(Json& report, const std::string& server,
                  const Result<pb::SampleLoad::Reply>& reply) const {
    if (!reply) {
      return report["errors"].push_back({{"server", server}, {"error", reply.error().message}});
    }
    const auto add_row = [&](const char* table, Json columns, const pb::LoadRow& row) {
      columns["server"] = server;
      report[table].push_back(add_rates(std::move(columns), row));
    };
    const pb::LoadReport& load = reply->report();
    add_row("servers", Json::object(), load.total());
    for (const pb::LoadRow& row : load.users()) {
      add_row("users", {{"user", row.user()}, {"client_count", row.connection_count()}}, row);
    }
    for (const pb::LoadRow& row : load.volumes()) {
      add_row("volumes", {{"volume", nullptr}, {"id", row.volume_id()}}, row);
    }
    for (const pb::LoadRow& row : load.clients()) {
      add_row("clients", {{"address", row.address()}, {"user", row.user()}}, row);
    }
    for (const auto& [user, cap] : reply->caps().by_user()) {
      report["caps"].push_back({{"user", user},
                                {"server", server},
                                {"calls_per_s", cap.calls_per_s()},
                                {"bytes_per_s", cap.bytes_per_s()}});
    }
  }

  Json add_rates(Json columns, const pb::LoadRow& row) const {
    const auto get_rate = [&](double count) -> uint64_t {
      return std::llround(count / to_seconds(interval_));
    };
    uint64_t refusal_count = 0;
    for (const auto& [reason, count] : row.refusal_counts()) refusal_count += count;
    columns["cost_percent"] = get_rate(100 * to_seconds(Duration(row.cost_ns())));
    columns["calls_per_s"] = get_rate(row.call_count());
    columns["bytes_per_s"] = get_rate(row.byte_count());
    columns["refusals_per_s"] = get_rate(refusal_count);
    columns["refusal_reason"] = find_most_frequent(row.refusal_counts());
    columns["limited_by"] = find_most_frequent(row.delay_counts());
    return columns;
  }

  void keep_costliest_rows(Json& table) const {
    auto& rows = table.get_ref<Json::array_t&>();
    std::ranges::sort(rows, std::greater(), [](const Json& row) {
      return std::pair<uint64_t, uint64_t>(row["cost_percent"], row["calls_per_s"]);
    });
    rows.resize(std::min(rows.size(), row_count_));
  }

  // The name stays null if no location server answers.
  static Task<> resolve_volume_name(Context& context, Json& row) {
    const auto reply = co_await context.location.lookup_volume(VolumeId{row["id"].get<uint64_t>()},
                                                               client::Consistency::kAnyMember,
                                                               Clock::now() + kNameLookupTimeout);
    if (reply) row["volume"] = reply->volume().name();
  }

  Duration interval_ = 1s;
  std::optional<uint64_t> sample_count_;
  uint64_t row_count_ = 10;
};

// Sends `request_`, which removes the cap unless a subclass adds a rate.
class SetUserCap : public ControlCommand {
 protected:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("USER", *request_.mutable_user(), "The user's name");
    ControlCommand::add_arguments(arguments);
  }

  Task<Result<>> run(Context& context) override {
    CO_TRY(co_await find_endpoints(context));
    const auto replies = co_await call_servers<pb::SetUserCap>(
        context, request_, context.options.timeout.value_or(kControlTimeout));
    Json updated_servers = Json::array();
    Result<> result;
    for (const auto& [server, reply] : replies) {
      if (reply) {
        updated_servers.push_back(server);
      } else {
        result = add_context(reply.error(), server);
      }
    }
    if (updated_servers.empty()) co_return result;
    print_result({{"user", request_.user()}, {"servers", updated_servers}},
                 context.options.prints_json);
    if (!result) result.error().code = ErrorCode::kOutcomeUnknown;  // Partly done.
    co_return result;
  }

  pb::SetUserCap::Request request_;
};

class CapUser : public SetUserCap {
  void add_arguments(Arguments& arguments) override {
    SetUserCap::add_arguments(arguments);
    arguments.add_optional("--calls", calls_per_second_, "Calls per second on each server");
    arguments.add_size("--bandwidth", bytes_per_second_, "Bytes per second on each server");
  }

  Task<Result<>> run(Context& context) override {
    pb::UserCap& cap = *request_.mutable_cap();
    cap.set_calls_per_s(calls_per_second_);
    cap.set_bytes_per_s(bytes_per_second_.value_or(0));
    if (cap.calls_per_s() == 0 && cap.bytes_per_s() == 0) {
      co_return make_error(ErrorCode::kInvalidArgument, "give a positive --calls or --bandwidth");
    }
    if (request_.user() != auth::Identity().name) CO_TRY(co_await check_user_exists(context));
    co_return co_await SetUserCap::run(context);
  }

  // Catches a mistyped name. A cap must still work while no location server answers.
  Task<Result<>> check_user_exists(Context& context) const {
    pb::LookupPrincipals::Request request;
    request.add_names(request_.user());
    const auto reply = co_await context.location.read<pb::LookupPrincipals>(
        request, Clock::now() + kNameLookupTimeout);
    if (reply && reply->principals_size() == 1 && reply->principals(0).id() == 0) {
      co_return make_error(ErrorCode::kNotFound, "no user '{}'", request_.user());
    }
    co_return {};
  }

  uint64_t calls_per_second_ = 0;
  std::optional<uint64_t> bytes_per_second_;
};

const Registration<ShowTop> kTop("top", "Show the users, volumes and clients that load the servers",
                                 "cellfs top --server file-0");
const Registration<CapUser> kCap("user cap", "Limit a user's load",
                                 "cellfs user cap alice --calls 1000 --bandwidth 20M");
const Registration<SetUserCap> kUncap("user uncap", "Remove a user's cap",
                                      "cellfs user uncap alice");

}  // namespace
}  // namespace cellfs::cli
