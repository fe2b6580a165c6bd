// `cellfs server`: one server's control channel and supervisor.
#include <nlohmann/json.hpp>

#include "cli/cell_status.h"
#include "cli/output.h"
#include "supervisor/node_status.h"

namespace cellfs::cli {
namespace {

constexpr Duration kControlTimeout = 2s;
constexpr Duration kActionTimeout = 2min;
constexpr Duration kInitialProtectionTimeout = 30s;
constexpr Duration kRestartProtectionTimeout = 30min;

std::string format_metric_name(const pb::Metric& metric) {
  std::string labels;
  for (const auto& [key, value] :
       std::map<std::string, std::string>(metric.labels().begin(), metric.labels().end())) {
    labels += fmt::format("{}{}={}", labels.empty() ? "" : ",", key, value);
  }
  return labels.empty() ? metric.name() : metric.name() + "{" + labels + "}";
}

class ServerCommand : public CellCommand {
 public:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NODE", node_, "The server's name");
  }

 protected:
  template <typename Method>
  Task<Result<typename Method::Reply>> call_supervisor(Context& context, Method::Request request,
                                                       TimePoint deadline) {
    CO_TRY_ASSIGN(const pb::ServerEntry server, co_await context.find_server(node_));
    co_return co_await context.open_channel({node_, server.supervisor_address()})
        ->template call<Method>(request, deadline);
  }

  std::string node_;
};

class ShowServer : public ServerCommand {
  Task<Result<>> run(Context& context) override {
    CO_TRY_ASSIGN(const pb::ServerEntry server, co_await context.find_server(node_));
    const auto reply =
        co_await context.open_channel({node_, server.control_address()})
            ->call<pb::GetServerStatus>(
                {}, Clock::now() + context.options.timeout.value_or(kControlTimeout));
    if (!reply) co_return co_await explain_failure(context, reply.error());

    const pb::ServerStatus& status = reply->status();
    Json json = {{"name", status.name()},         {"version", status.version()},
                 {"pid", status.pid()},           {"uptime_s", status.uptime_s()},
                 {"is_ready", status.is_ready()}, {"is_sync_site", status.is_sync_site()},
                 {"stall_ms", status.stall_ms()}, {"problems", Json::array()},
                 {"metrics", Json::array()}};
    for (const pb::Problem& problem : status.problems()) {
      json["problems"].push_back(
          {{"description", problem.description()}, {"remedy", problem.remedy()}});
    }
    for (const pb::Metric& metric : status.metrics()) {
      json["metrics"].push_back({{"name", format_metric_name(metric)}, {"value", metric.value()}});
    }
    print_result(json, context.options.prints_json);
    co_return {};
  }

  Task<Result<>> explain_failure(Context& context, Error error) {
    const auto reply =
        co_await call_supervisor<pb::GetSupervisorStatus>(context, {}, Clock::now() + 500ms);
    if (!reply) co_return make_error(ErrorCode::kUnavailable, "{}", error.message);
    co_return make_error(ErrorCode::kUnavailable,
                         "{} does not answer; its supervisor reports the state '{}': {}", node_,
                         supervisor::get_state_label(reply->status().state()), error.message);
  }
};

template <pb::ServerAction kAction>
class ControlServer : public ServerCommand {
 protected:
  void add_arguments(Arguments& arguments) override {
    ServerCommand::add_arguments(arguments);
    if (kAction != pb::SERVER_ACTION_START)
      arguments.add_flag("--force", is_forced_, "Kill it at once");
  }

  Task<Result<>> run(Context& context) override {
    return control_server(context, context.get_deadline(kActionTimeout));
  }

  Task<Result<>> control_server(Context& context, TimePoint deadline) {
    pb::ControlServer::Request request;
    request.set_action(kAction);
    request.set_is_forced(is_forced_);
    CO_TRY(co_await call_supervisor<pb::ControlServer>(context, request, deadline));
    co_return {};
  }

  bool is_forced_ = false;
};

// Location members first, because an upgrade requires that. The sync site is their last, so that
// there is only one election.
std::vector<std::string> list_restart_order(const CellStatus& cell_status) {
  std::vector<std::string> names;
  for (const auto& [name, node] : cell_status.nodes) {
    if (node.has_server_answered) names.push_back(name);
  }
  std::ranges::sort(names, {}, [&](const std::string& name) {
    return std::tuple(std::ranges::count(cell_status.location_members, name) == 0,
                      cell_status.nodes.at(name).status.is_sync_site(), name);
  });
  return names;
}

class RestartServer : public ControlServer<pb::SERVER_ACTION_RESTART> {
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("NODE", node_, "The server's name");
    arguments.add_flag("--all", restarts_all_,
                       "Every server in turn, each once all volumes are protected again");
    arguments.add_flag("--force", is_forced_, "Kill it at once");
  }

  Task<Result<>> run(Context& context) override {
    if (restarts_all_ != node_.empty() || (restarts_all_ && is_forced_)) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "expected either NODE, or --all without --force");
    }
    co_return co_await (restarts_all_ ? restart_all(context) : ControlServer::run(context));
  }

  Task<Result<>> restart_all(Context& context) {
    CO_TRY_ASSIGN(
        const CellStatus cell_status,
        co_await wait_for_protection(context, std::min(context.get_deadline(kUnlimitedTimeout),
                                                       Clock::now() + kInitialProtectionTimeout)));
    if (const Result<> checked = cell_status.check_protection(); !checked) {
      co_return make_error(ErrorCode::kUnavailable, "restarted nothing: {}; see `cellfs status`",
                           checked.error().message);
    }
    const std::vector<std::string> names = list_restart_order(cell_status);
    Json rows = Json::array();
    Result<> result;
    for (ProgressBar bar("restarting"); result && rows.size() < names.size();) {
      bar.show_progress(rows.size(), names.size());
      node_ = names[rows.size()];
      const Result<std::string> version = co_await restart_and_wait(context);
      if (version) {
        rows.push_back({{"node", node_}, {"version", *version}});
      } else {
        result = make_error(ErrorCode::kOutcomeUnknown,
                            "stopped at {}, after {} of {} nodes: {}; see `cellfs status`", node_,
                            rows.size(), names.size(), version.error().message);
      }
    }
    print_result(rows, context.options.prints_json);
    co_return result;
  }

  // Returns the version that the node then runs.
  Task<Result<std::string>> restart_and_wait(Context& context) {
    const auto get_deadline = [&](Duration timeout) {
      return context.get_deadline(Clock::now() - context.start_time + timeout);
    };
    CO_TRY(co_await control_server(context, get_deadline(kActionTimeout)));
    CO_TRY_ASSIGN(CellStatus cell_status,
                  co_await wait_for_protection(context, get_deadline(kRestartProtectionTimeout)));
    CO_TRY(cell_status.check_protection());
    co_return cell_status.nodes[node_].status.version();
  }

  bool restarts_all_ = false;
};

class ShowLogs : public ServerCommand {
  void add_arguments(Arguments& arguments) override {
    ServerCommand::add_arguments(arguments);
    arguments.add_optional("--lines", line_count_, "How many of the last lines (default 100)");
  }

  Task<Result<>> run(Context& context) override {
    pb::ReadServerLog::Request request;
    request.set_line_count(std::min<uint64_t>(line_count_, UINT32_MAX));
    CO_TRY_ASSIGN(const auto reply, co_await call_supervisor<pb::ReadServerLog>(
                                        context, request, context.get_deadline()));
    print_result(std::vector(reply.lines().begin(), reply.lines().end()),
                 context.options.prints_json);
    co_return {};
  }

  uint64_t line_count_ = 100;
};

const Registration<ShowServer> kStatus("server status",
                                       "Show a server's state, over its control channel",
                                       "cellfs server status file-0");
const Registration<RestartServer> kRestart(
    "server restart", "Restart a server through its supervisor, even a frozen one",
    "cellfs server restart file-0");
const Registration<ControlServer<pb::SERVER_ACTION_STOP>> kStop(
    "server stop", "Stop a server until `server start` or a reboot", "cellfs server stop file-0");
const Registration<ControlServer<pb::SERVER_ACTION_START>> kStart("server start",
                                                                  "Start a stopped server",
                                                                  "cellfs server start file-0");
const Registration<ShowLogs> kLogs("server logs", "Print the end of a server's log",
                                   "cellfs server logs file-0 --lines 20");

}  // namespace
}  // namespace cellfs::cli
