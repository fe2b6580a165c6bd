#include "cli/cell_status.h"

#include <fmt/format.h>

#include <set>

#include "base/metrics.h"
#include "maintenance/partitions.h"
#include "supervisor/node_status.h"

namespace cellfs::cli {
namespace {

constexpr Duration kWaitInterval = 200ms;

using ServerReply = Result<pb::GetServerStatus::Reply>;
using SupervisorReply = Result<pb::GetSupervisorStatus::Reply>;

// Drops the channel's prefix "NAME (ADDRESS): ", so that nodes with one cause can be grouped.
std::string get_cause(const Error& error) {
  constexpr std::string_view kPrefixEnd = "): ";
  const size_t position = error.message.find(kPrefixEnd);
  return error.message.substr(position == std::string::npos ? 0 : position + kPrefixEnd.size());
}

NodeStatus combine_replies(const std::string& name, const ServerReply& server,
                           const SupervisorReply& supervisor) {
  NodeStatus node{.state = server ? "running" : "unreachable",
                  .has_server_answered = server.has_value()};
  if (server) node.status = server->status();
  node.status.set_name(name);
  if (!supervisor) {
    add_problem(node.status, "the supervisor does not answer: " + get_cause(supervisor.error()),
                "check the machine, and `systemctl status cellfs-node@NODE` on it");
    return node;
  }
  node.supervisor = supervisor->status();
  supervisor::add_supervisor_status(node.status, node.supervisor);
  const pb::ProcessState state = node.supervisor.state();
  if (state == pb::PROCESS_STATE_NONE) {
    node.state = "running";
  } else if (state != pb::PROCESS_STATE_RUNNING) {
    node.state = supervisor::get_state_label(state);
  } else if (!server) {
    add_problem(node.status, "the server does not answer: " + get_cause(server.error()),
                "if that lasts, run `cellfs server restart NODE`");
  } else if (!node.status.is_ready()) {
    node.state = "not_ready";
  }
  return node;
}

class StatusCollector {
 public:
  StatusCollector(Context& context, TimePoint deadline) : context_(context), deadline_(deadline) {}

  Task<Result<CellStatus>> run() {
    std::vector<Task<>> tasks;
    for (const ServerAddresses& server : context_.config.servers) add_node_task(tasks, server);
    tasks.push_back(query_registered_nodes());
    tasks.push_back(query_majority());
    tasks.push_back(query_jobs());
    tasks.push_back(query_protection());
    co_await wait_for_all(std::move(tasks));
    if (token_error_ && !is_token_accepted_) co_return std::unexpected(*token_error_);
    // [[servers]] still lists a removed server. Its node may remain as a backup host.
    std::erase_if(cell_status_.nodes, [&](const auto& item) {
      return removed_servers_.contains(item.first) && !item.second.supervisor.has_nightly();
    });
    if (cell_status_.location_members.empty()) {
      for (const Endpoint& member : context_.location.get_members()) {
        cell_status_.location_members.push_back(member.name);
      }
    }
    co_return std::move(cell_status_);
  }

 private:
  void add_node_task(std::vector<Task<>>& tasks, const ServerAddresses& node) {
    if (cell_status_.nodes.try_emplace(node.name).second) tasks.push_back(query_node(node));
  }

  template <typename Method>
  Task<Result<typename Method::Reply>> call_node(Endpoint endpoint) {
    auto reply = co_await context_.open_channel(std::move(endpoint))
                     ->template call_until_admitted<Method>({}, deadline_);
    if (reply) {
      is_token_accepted_ = true;
    } else if (reply.error().code == ErrorCode::kAccessDenied ||
               reply.error().code == ErrorCode::kUnauthenticated) {
      token_error_ = reply.error();
    }
    co_return reply;
  }

  Task<> query_node(ServerAddresses node) {
    const auto supervisor =
        start_task(call_node<pb::GetSupervisorStatus>({node.name, node.supervisor_address}));
    const auto server = co_await call_node<pb::GetServerStatus>({node.name, node.control_address});
    cell_status_.nodes[node.name] = combine_replies(node.name, server, co_await supervisor);
  }

  Task<> query_registered_nodes() {
    const auto listing =
        co_await context_.location.list_servers(client::Consistency::kAnyMember, deadline_);
    if (!listing) co_return;
    removed_servers_.insert(listing->removed_servers().begin(), listing->removed_servers().end());
    std::vector<Task<>> tasks;
    for (const pb::ServerEntry& server : listing->servers()) {
      removed_servers_.erase(server.name());  // A member that was added again, and has not run.
      if (maintenance::is_retired(server)) continue;
      if (server.kind() == pb::SERVER_KIND_LOCATION) {
        cell_status_.location_members.push_back(server.name());
        cell_status_.zones.member_zones.push_back(server.zone());
      } else {
        cell_status_.zones.file_server_zones.insert(server.zone());
      }
      add_node_task(tasks, {server.name(), server.address(), server.control_address(),
                            server.supervisor_address()});
    }
    co_await wait_for_all(std::move(tasks));
  }

  Task<> query_majority() {
    const auto reply = co_await context_.location.read<pb::ConfirmMajority>({}, deadline_);
    if (!reply) cell_status_.majority = std::unexpected(reply.error());
    if (reply) co_await query_root_volume();
  }

  Task<> query_root_volume() {
    const auto root = co_await context_.location.lookup_volume(
        kRootVolumeName, client::Consistency::kLinearizable, deadline_);
    cell_status_.lacks_root_volume = root ? root->volume().job().kind() == pb::JOB_KIND_CREATE
                                          : root.error().code == ErrorCode::kNoSuchVolume;
  }

  Task<> query_jobs() {
    if (auto page = co_await context_.location.read<pb::ListJobs>({}, deadline_)) {
      cell_status_.jobs = *std::move(page);
    }
  }

  Task<> query_protection() {
    cell_status_.protection =
        co_await context_.location.read<pb::GetProtectionStatus>({}, deadline_);
  }

  Context& context_;
  TimePoint deadline_;
  CellStatus cell_status_;
  std::set<std::string> removed_servers_;
  std::optional<Error> token_error_;
  bool is_token_accepted_ = false;
};

}  // namespace

bool CellStatus::is_ready() const {
  return majority && !lacks_root_volume && !nodes.empty() &&
         std::ranges::all_of(nodes, [](const auto& item) { return item.second.status.is_ready(); });
}

Result<> CellStatus::check_protection() const {
  if (!is_ready()) return make_error(ErrorCode::kTimeout, "the cell did not become ready in time");
  const bool are_in_sync = std::ranges::all_of(nodes, [](const auto& item) {
    const pb::ServerStatus& status = item.second.status;
    return count_volumes(status, "out_of_sync", "cellfs_standby_volumes") == 0 &&
           count_volumes(status, "awaiting_failover") == 0 &&
           sum_metric(status, "cellfs_pending_standby_copies") == 0;
  });
  if (!are_in_sync)
    return make_error(ErrorCode::kTimeout, "the standbys did not get in sync in time");
  // A location server of 0.5.0 lacks the method.
  if (!protection && protection.error().code == ErrorCode::kUnsupported) return {};
  if (!protection) return make_error(ErrorCode::kTimeout, "{}", protection.error().message);
  const pb::ProtectionStatus& status = protection->status();
  for (const auto& [sample, condition] :
       {std::pair(&status.without_standby(), "have no standby"),
        std::pair(&status.out_of_sync(), "have a standby that is out of sync"),
        std::pair(&status.in_one_zone(), "have both copies in one zone"),
        std::pair(&status.with_lost_replica(), "have a read-only copy on a server that is down"),
        std::pair(&status.away_from_home(), "are not back on their restarted server")}) {
    if (sample->count() == 0) continue;
    return make_error(ErrorCode::kTimeout, "{} volumes still {}, such as {}", sample->count(),
                      condition, fmt::join(sample->names(), ", "));
  }
  return {};
}

uint64_t count_volumes(const pb::ServerStatus& status, std::string_view state,
                       std::string_view metric_name) {
  for (const pb::Metric& metric : status.metrics()) {
    if (metric.name() == metric_name && metric.labels().at("state") == state) return metric.value();
  }
  return 0;
}

Task<Result<CellStatus>> collect_cell_status(Context& context, TimePoint deadline) {
  co_return co_await StatusCollector(context, deadline).run();
}

Task<Result<CellStatus>> wait_for_protection(Context& context, TimePoint deadline) {
  while (true) {
    CO_TRY_ASSIGN(CellStatus cell_status,
                  co_await collect_cell_status(context, Clock::now() + kStatusTimeout));
    if (cell_status.check_protection() || Clock::now() >= deadline) co_return cell_status;
    co_await context.loop.sleep_for(kWaitInterval);
  }
}

}  // namespace cellfs::cli
