#include "base/repeated_field.h"
#include "cli/bulk_outcome.h"
#include "cli/file_server_calls.h"
#include "cli/standby_calls.h"
#include "cli/volume_calls.h"
#include "maintenance/placement.h"

namespace cellfs::cli {
namespace {

using client::Consistency;
using maintenance::PlannedMove;
using maintenance::ServerSpace;
using maintenance::Tool;

// A small move mostly waits for clients. Each server limits its own transfers.
constexpr size_t kJobConcurrency = 64;
constexpr Duration kCatchUpPollInterval = 100ms;
constexpr Duration kMinLoadDuration = 1s;
constexpr Duration kDefaultLoadDuration = 10s;

class PlacementCommand : public ToolCommand {
 public:
  PlacementCommand() : ToolCommand("placement") {}

 protected:
  void add_arguments(Arguments& arguments) override {
    arguments.add_flag("--dry-run", is_dry_run_, "Print the plan and change nothing");
  }

  static Task<Result<ServerSpace>> fetch_space(Tool& tool, std::string server) {
    ServerSpace space{.name = server};
    CO_TRY_ASSIGN(const auto reply,
                  co_await tool.call<pb::ListPartitions>(server, {}, kListingTimeout));
    for (const pb::LocalPartition& partition : reply.partitions()) {
      if (!partition.problem().empty()) continue;
      space.capacity_bytes += partition.capacity_bytes();
      space.available_bytes += partition.capacity_bytes() - partition.used_bytes();
    }
    CO_TRY_ASSIGN(const auto volumes, co_await tool.list_volumes(server, {}));
    for (const pb::LocalVolume& volume : volumes) {
      if (volume.state() == pb::VOLUME_STATE_HANDED_OFF) continue;
      space.used_bytes += volume.used_bytes();
      space.call_cost += volume.call_cost();
      if (volume.is_replica()) continue;
      space.volumes.push_back(
          {volume.id(), volume.name(), volume.used_bytes(), volume.call_cost()});
    }
    co_return space;
  }

  // The servers that can receive volumes. The others are left out with a warning.
  static Task<std::vector<ServerSpace>> fetch_targets(Tool& tool, std::string excluded_server) {
    std::vector<ServerSpace> targets;
    for (const auto& [name, entry] : tool.get_servers()) {
      if (name == excluded_server || entry.is_draining()) continue;
      auto space = co_await fetch_space(tool, name);
      if (!space) fmt::print(stderr, "warning: skipping {}\n", escape_text(space.error().message));
      if (space && space->capacity_bytes > 0) targets.push_back(*std::move(space));
    }
    co_return targets;
  }

  Task<> run_moves(Context& context, const std::vector<PlannedMove>& moves) {
    ProgressBar bar("moving");
    co_await run_concurrently(moves.size(), kJobConcurrency, [&](size_t index) {
      bar.show_progress(index, moves.size());
      return run_move(context, moves[index]);
    });
  }

  void record_move(const PlannedMove& move, const Result<>& result) {
    if (!result) return outcome_.add_failure(add_context(result.error(), move.volume.name).error());
    rows_.push_back(
        {{"volume", move.volume.name}, {"source", move.source}, {"target", move.target}});
    outcome_.add_success(rows_.back());
  }

  Result<> report_outcome(const Context& context) const {
    print_result(rows_, context.options.prints_json);
    return outcome_.report_failures();
  }

  bool is_dry_run_ = false;

 private:
  Task<> run_move(Context& context, PlannedMove move) {
    if (is_dry_run_) co_return record_move(move, {});
    pb::StartJob::Request request;
    request.set_volume_id(move.volume.id);
    request.set_kind(pb::JOB_KIND_MOVE);
    request.set_target_server(move.target);
    const auto completion = co_await run_job(context, request);
    record_move(move, completion ? Result<>() : std::unexpected(completion.error()));
  }

  Json rows_ = Json::array();
  BulkOutcome outcome_;
};

class BalanceCell : public PlacementCommand {
  void add_arguments(Arguments& arguments) override {
    PlacementCommand::add_arguments(arguments);
    arguments.add_optional("--tolerance", tolerance_percent_,
                           "Accepted deviation, in percent of the mean use; default 10");
    arguments.add_flag("--load", balances_load_,
                       "Equalize the load of file calls instead of bytes");
    arguments.add_optional("--duration", duration_, "How long --load measures; default 10s");
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    if (duration_ && (!balances_load_ || *duration_ < kMinLoadDuration)) {
      co_return make_error(ErrorCode::kInvalidArgument, "--duration needs --load and at least {} s",
                           kMinLoadDuration / 1s);
    }
    auto servers = co_await fetch_targets(tool, {});
    if (balances_load_) {
      co_await tool.get_loop().sleep_for(duration_.value_or(kDefaultLoadDuration));
      servers = maintenance::subtract_call_costs(co_await fetch_targets(tool, {}), servers);
    }
    if (servers.empty()) co_return make_error(ErrorCode::kUnavailable, "no file server is usable");
    const auto plan_moves =
        balances_load_ ? maintenance::plan_load_balance : maintenance::plan_balance;
    co_await run_moves(context, plan_moves(std::move(servers), tolerance_percent_ / 100.0));
    co_return report_outcome(context);
  }

  uint64_t tolerance_percent_ = 10;
  bool balances_load_ = false;
  std::optional<Duration> duration_;
};

class DrainServer : public PlacementCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NODE", server_, "The file server");
    PlacementCommand::add_arguments(arguments);
    arguments.add_flag("--cancel", cancels_, "Let the server receive new volumes again");
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    pb::UpdateServer::Request request;
    request.set_server(server_);
    request.set_is_draining(!cancels_);
    if (!is_dry_run_) {
      CO_TRY(co_await context.location.write<pb::UpdateServer>(request, tool.get_deadline()));
    }
    if (cancels_) co_return {};
    const Result<> result = co_await move_copies(context, tool);
    if (result || is_dry_run_) co_return result;
    co_return make_error(ErrorCode::kOutcomeUnknown,
                         "{}; {} gets no new volumes until `cellfs server drain {} --cancel`",
                         result.error().message, server_, server_);
  }

  Task<Result<>> move_copies(Context& context, Tool& tool) {
    CO_TRY_ASSIGN(ServerSpace source, co_await fetch_space(tool, server_));
    pb::ListVolumes::Request request;
    request.set_server(server_);
    request.set_selects_removed(true);
    request.set_requires_linearizable(true);
    CO_TRY_ASSIGN(auto removed_entries,
                  co_await context.location.list_volumes(request, tool.get_deadline()));
    std::erase_if(removed_entries, [](const pb::VolumeEntry& entry) {
      return entry.job().kind() == pb::JOB_KIND_REMOVE;
    });
    // A server does not list its removed volumes, so the plan lacks their sizes.
    for (const pb::VolumeEntry& entry : removed_entries) {
      if (entry.server() == server_) source.volumes.push_back({entry.id(), entry.name()});
    }
    auto targets = co_await fetch_targets(tool, server_);
    CO_TRY_ASSIGN(const auto moves, maintenance::plan_drain(std::move(source), std::move(targets)));
    co_await run_moves(context, moves);

    CO_TRY_ASSIGN(auto entries, co_await context.location.list_volumes(
                                    server_, Consistency::kLinearizable, tool.get_deadline()));
    entries.insert(entries.end(), removed_entries.begin(), removed_entries.end());
    co_await run_concurrently(entries.size(), kJobConcurrency,
                              [&](size_t index) { return drain_replica(tool, entries[index]); });
    co_await run_concurrently(entries.size(), kJobConcurrency,
                              [&](size_t index) { return drain_standby(context, entries[index]); });
    co_return report_outcome(context);
  }

  Task<> drain_standby(Context& context, const pb::VolumeEntry& entry) {
    if (entry.standby().server() != server_) co_return;
    Result<std::string> target = "(automatic)";
    if (!is_dry_run_) target = co_await add_standby(context, entry.id(), {});
    record_move({{entry.id(), entry.name() + " (standby)"}, server_, target.value_or("")},
                target ? Result<>() : std::unexpected(target.error()));
  }

  Task<> drain_replica(Tool& tool, const pb::VolumeEntry& entry) {
    const auto* replica = find_element(entry.replicas(), server_, &pb::ReplicaEntry::server);
    // The sync site removes a draining server's temporary copies.
    if (replica == nullptr || replica->is_temporary()) co_return;
    PlannedMove move{{entry.id(), entry.name() + ".readonly"}, server_, "(automatic)"};
    Result<> result;
    if (!is_dry_run_) result = co_await replace_replica(tool, entry, move.target);
    record_move(move, result);
  }

  // The old copy is removed only when the new one, on `target`, has the release. A removed
  // volume has no readers, and fills its new copy when it is undeleted.
  Task<Result<>> replace_replica(Tool& tool, const pb::VolumeEntry& entry,
                                 std::string& target) const {
    client::LocationClient& location = tool.get_location();
    pb::UpdateVolume::Request request;
    request.set_volume_id(entry.id());
    request.set_automatic_replica_count(1);
    const bool is_removed = entry.purge_time_ns() != 0;
    if (is_removed) request.add_removed_replica_servers(server_);
    CO_TRY_ASSIGN(const auto added,
                  co_await location.write<pb::UpdateVolume>(request, tool.get_deadline()));
    for (const pb::ReplicaEntry& replica : added.volume().replicas()) {
      const auto* previous =
          find_element(entry.replicas(), replica.server(), &pb::ReplicaEntry::server);
      if (!replica.is_temporary() && (previous == nullptr || previous->is_temporary())) {
        target = replica.server();
      }
    }
    if (is_removed) co_return {};
    for (uint64_t release = 0; release < entry.release();) {
      co_await tool.get_loop().sleep_for(kCatchUpPollInterval);
      CO_TRY_ASSIGN(const auto reply,
                    co_await location.lookup_volume(
                        VolumeId{entry.id()}, Consistency::kLinearizable, tool.get_deadline()));
      const auto* replica =
          find_element(reply.volume().replicas(), target, &pb::ReplicaEntry::server);
      if (replica == nullptr) {
        co_return make_error(ErrorCode::kConflict, "the new copy on {} was removed", target);
      }
      release = replica->release();
    }
    request.clear_automatic_replica_count();
    request.add_removed_replica_servers(server_);
    CO_TRY(co_await location.write<pb::UpdateVolume>(request, tool.get_deadline()));
    co_return {};
  }

  std::string server_;
  bool cancels_ = false;
};

const Registration<BalanceCell> kBalance(
    "balance", "Move volumes until the servers are equally full or loaded",
    "cellfs balance --dry-run");
const Registration<DrainServer> kDrain("server drain",
                                       "Move all volumes and read-only copies off a file server",
                                       "cellfs server drain file-2");

}  // namespace
}  // namespace cellfs::cli
