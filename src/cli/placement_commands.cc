#include "base/repeated_field.h"
#include "cli/bulk_outcome.h"
#include "cli/file_server_calls.h"
#include "cli/replica_replacement.h"
#include "cli/standby_calls.h"
#include "cli/volume_calls.h"
#include "maintenance/placement.h"

namespace cellfs::cli {
namespace {

using maintenance::PlannedMove;
using maintenance::StorageUnit;
using maintenance::Tool;

// A small move mostly waits for clients. Each server limits its own transfers.
constexpr size_t kJobConcurrency = 64;
constexpr size_t kMaxDrainPassCount = 10;
constexpr Duration kPlannerPollInterval = 200ms;
constexpr Duration kPlannerTimeout = 15s;
constexpr Duration kMinLoadDuration = 1s;
constexpr Duration kDefaultLoadDuration = 10s;

// The volume was renamed, moved or removed after the command listed it.
bool is_obsolete_plan(const Error& error) {
  return error.code == ErrorCode::kStale || error.code == ErrorCode::kNoSuchVolume;
}

std::string get_zone(const Tool& tool, const std::string& server) {
  const auto entry = tool.get_servers().find(server);
  return entry == tool.get_servers().end() ? "" : entry->second.zone();
}

class PlacementCommand : public ToolCommand {
 public:
  PlacementCommand() : ToolCommand("placement") {}

 protected:
  void add_arguments(Arguments& arguments) override {
    arguments.add_flag("--dry-run", is_dry_run_, "Print the plan and change nothing");
  }

  // The partitions of `server` that can receive volumes.
  static Task<Result<std::vector<StorageUnit>>> fetch_partitions(Tool& tool,
                                                                 const pb::ServerEntry& server) {
    CO_TRY_ASSIGN(const auto reply,
                  co_await tool.call<pb::ListPartitions>(server.name(), {}, kListingTimeout));
    // The whole server is no target, and balance moves none of its volumes: they may be stuck too.
    if (std::ranges::any_of(reply.partitions(), &pb::LocalPartition::is_stuck)) {
      fmt::print(stderr, "warning: a partition of {} is stuck\n", escape_text(server.name()));
      co_return {};
    }
    std::vector<StorageUnit> partitions;
    for (const pb::LocalPartition& partition : reply.partitions()) {
      const auto* store =
          find_element(server.stores(), partition.store_id(), &pb::StoreEntry::store_id);
      if (!partition.problem().empty() || partition.capacity_bytes() == 0 ||
          (store != nullptr && store->is_slow())) {
        continue;
      }
      partitions.push_back({.name = server.name(),
                            .capacity_bytes = partition.capacity_bytes(),
                            .available_bytes = partition.capacity_bytes() - partition.used_bytes(),
                            .zone = server.zone(),
                            .store_id = partition.store_id()});
    }
    CO_TRY_ASSIGN(const auto volumes, co_await tool.list_volumes(server.name(), {}));
    for (const pb::LocalVolume& volume : volumes) {
      StorageUnit* partition = find_element(partitions, volume.store_id(), &StorageUnit::store_id);
      if (partition == nullptr || volume.state() == pb::VOLUME_STATE_HANDED_OFF) continue;
      partition->used_bytes += volume.used_bytes();
      partition->call_cost += volume.call_cost();
      if (volume.is_replica()) continue;
      partition->volumes.push_back(
          {volume.id(), volume.name(), volume.used_bytes(), volume.call_cost()});
    }
    co_return partitions;
  }

  // Those of all servers that can receive volumes. A silent one is left out with a warning.
  static Task<std::vector<StorageUnit>> fetch_targets(Tool& tool, std::string excluded_server) {
    std::vector<StorageUnit> targets;
    for (const auto& [name, entry] : tool.get_servers()) {
      if (name == excluded_server || entry.is_draining() || entry.has_slow_link()) continue;
      auto partitions = co_await fetch_partitions(tool, entry);
      if (partitions) {
        std::ranges::move(*partitions, std::back_inserter(targets));
      } else {
        fmt::print(stderr, "warning: skipping {}\n", escape_text(partitions.error().message));
      }
    }
    co_return targets;
  }

  // With `ignores_stale`, a move whose volume or target has changed since the plan is left out.
  Task<> run_moves(Context& context, const std::vector<PlannedMove>& moves,
                   bool ignores_stale = false) {
    ProgressBar bar("moving");
    co_await run_concurrently(moves.size(), kJobConcurrency, [&](size_t index) {
      bar.show_progress(index, moves.size());
      return run_move(context, moves[index], ignores_stale);
    });
  }

  void record_move(const PlannedMove& move, const Result<>& result) {
    has_failures_ |= !result;
    if (!result) return outcome_.add_failure(add_context(result.error(), move.volume.name).error());
    rows_.push_back({{"volume", move.volume.name},
                     {"source", move.source},
                     {"target", move.target},
                     {"partition", move.target_store_id != 0
                                       ? Json(fmt::format("{:016x}", move.target_store_id))
                                       : Json()}});
    outcome_.add_success(rows_.back());
  }

  void record_replacement(uint64_t volume_id, std::string copy_name, const std::string& source,
                          const Result<std::string>& target) {
    if (!target && is_obsolete_plan(target.error())) return;
    record_move({{volume_id, std::move(copy_name)}, source, target.value_or("")},
                target ? Result<>() : std::unexpected(target.error()));
  }

  Result<> report_outcome(const Context& context) const {
    print_result(rows_, context.options.prints_json);
    return outcome_.report_failures();
  }

  bool is_dry_run_ = false;
  bool has_failures_ = false;

 private:
  Task<> run_move(Context& context, PlannedMove move, bool ignores_stale) {
    if (is_dry_run_) co_return record_move(move, {});
    pb::StartJob::Request request;
    request.set_volume_id(move.volume.id);
    request.set_kind(pb::JOB_KIND_MOVE);
    request.set_target_server(move.target);
    request.set_target_store_id(move.target_store_id);
    request.set_expected_server(move.source);
    const Result<pb::Job> job = co_await start_job_in_turn(context, request);
    if (!job) {
      if (ignores_stale && is_obsolete_plan(job.error())) co_return;
      co_return record_move(move, std::unexpected(job.error()));
    }
    const auto completion = co_await watch_job(context, *job);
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
    auto units = co_await fetch_targets(tool, {});
    if (balances_load_) {
      co_await tool.get_loop().sleep_for(duration_.value_or(kDefaultLoadDuration));
      units = maintenance::subtract_call_costs(
          maintenance::merge_partitions(co_await fetch_targets(tool, {})),
          maintenance::merge_partitions(units));
    }
    if (units.empty()) co_return make_error(ErrorCode::kUnavailable, "no file server is usable");
    CO_TRY(co_await add_standbys(tool, units));
    const auto plan_moves =
        balances_load_ ? maintenance::plan_load_balance : maintenance::plan_balance;
    co_await run_moves(context, plan_moves(units, tolerance_percent_ / 100.0));
    co_return report_outcome(context);
  }

  static Task<Result<>> add_standbys(Tool& tool, std::vector<StorageUnit>& units) {
    CO_TRY_ASSIGN(const auto entries,
                  co_await tool.get_location().list_volumes("", client::Consistency::kLinearizable,
                                                            tool.get_deadline()));
    for (StorageUnit& unit : units) {
      for (maintenance::MovableVolume& volume : unit.volumes) {
        const auto entry = std::ranges::lower_bound(entries, volume.id, {}, &pb::VolumeEntry::id);
        if (entry == entries.end() || entry->id() != volume.id || !entry->has_standby()) continue;
        // Within the volume's own zone, a move changes nothing about that.
        if (const std::string zone = get_zone(tool, entry->standby().server()); zone != unit.zone)
          volume.standby_zone = zone;
        if (entry->standby().is_in_sync()) volume.standby_store_id = entry->standby().store_id();
      }
    }
    co_return {};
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

  // Volumes can arrive, and targets can start to drain, while a pass runs.
  Task<Result<>> move_copies(Context& context, Tool& tool) {
    for (size_t pass_count = 0; !has_failures_ && (!is_dry_run_ || pass_count == 0); ++pass_count) {
      CO_TRY_ASSIGN(const auto entries, co_await list_remaining_entries(tool));
      if (entries.empty()) break;
      if (pass_count == kMaxDrainPassCount) {
        co_return make_error(ErrorCode::kNotEmpty, "{} keeps receiving volumes, such as {}",
                             server_, entries.front().name());
      }
      CO_TRY(co_await run_pass(context, tool, entries));
    }
    co_return report_outcome(context);
  }

  Task<Result<std::vector<pb::VolumeEntry>>> list_remaining_entries(Tool& tool) const {
    std::map<uint64_t, pb::VolumeEntry> entries_by_id;
    // In this order, a volume that is removed or undeleted meanwhile is in one of the lists.
    for (const bool selects_removed : {true, false, true}) {
      pb::ListVolumes::Request request;
      request.set_server(server_);
      request.set_selects_removed(selects_removed);
      request.set_requires_linearizable(true);
      CO_TRY_ASSIGN(const auto entries,
                    co_await tool.get_location().list_volumes(request, tool.get_deadline()));
      for (const pb::VolumeEntry& entry : entries) entries_by_id[entry.id()] = entry;
    }
    std::vector<pb::VolumeEntry> entries;
    for (auto& [id, entry] : entries_by_id) {
      if (entry.job().kind() == pb::JOB_KIND_REMOVE) continue;
      if (entry.server() == server_ || entry.job().target_server() == server_ ||
          has_standby_copy(entry) || has_configured_replica(entry)) {
        entries.push_back(std::move(entry));
      }
    }
    co_return entries;
  }

  // An interrupted drain leaves a former standby until the new one is in sync.
  bool has_standby_copy(const pb::VolumeEntry& entry) const {
    return entry.standby().server() == server_ ||
           (entry.former_standby().server() == server_ && entry.has_standby() &&
            entry.purge_time_ns() == 0);
  }

  // The sync site removes a draining server's temporary copies.
  bool has_configured_replica(const pb::VolumeEntry& entry) const {
    const auto* replica = find_element(entry.replicas(), server_, &pb::ReplicaEntry::server);
    return replica != nullptr && !replica->is_temporary();
  }

  Task<Result<>> run_pass(Context& context, Tool& tool, std::vector<pb::VolumeEntry> entries) {
    StorageUnit source{.name = server_};
    // Only the sizes come from the server, which does not list its removed volumes.
    CO_TRY_ASSIGN(const auto volumes, co_await tool.list_volumes(server_, {}));
    std::map<uint64_t, uint64_t> used_bytes_by_id;
    for (const pb::LocalVolume& volume : volumes) {
      if (!volume.is_replica()) used_bytes_by_id[volume.id()] = volume.used_bytes();
    }
    for (const pb::VolumeEntry& entry : entries) {
      // The move of an arriving volume waits for the job that brings it.
      if (entry.server() != server_ && entry.job().target_server() != server_) continue;
      source.volumes.push_back({entry.id(), entry.name(), used_bytes_by_id[entry.id()]});
      if (entry.has_standby())
        source.volumes.back().standby_zone = get_zone(tool, entry.standby().server());
    }
    CO_TRY(co_await tool.load_servers());
    auto targets = co_await fetch_targets(tool, server_);
    CO_TRY_ASSIGN(const auto moves, maintenance::plan_drain(std::move(source), std::move(targets)));
    co_await run_moves(context, moves, /*ignores_stale=*/true);

    std::erase_if(entries, [&](const pb::VolumeEntry& entry) { return !has_standby_copy(entry); });
    CO_TRY_ASSIGN(const auto remaining, co_await list_remaining_entries(tool));
    co_await run_concurrently(remaining.size(), kJobConcurrency,
                              [&](size_t index) { return drain_replica(tool, remaining[index]); });
    // The planner may have finished some, and the moves may have exchanged roles.
    std::map<uint64_t, pb::VolumeEntry> standbys;
    for (const auto* list : {&std::as_const(entries), &remaining}) {
      for (const pb::VolumeEntry& entry : *list) {
        if (has_standby_copy(entry)) standbys[entry.id()] = entry;
      }
    }
    co_return co_await drain_standbys(context, tool, std::move(standbys));
  }

  // The planner moves the standbys of a draining server, except those of removed volumes.
  Task<Result<>> drain_standbys(Context& context, Tool& tool,
                                std::map<uint64_t, pb::VolumeEntry> entries_by_id) {
    if (!is_dry_run_) CO_TRY(co_await wait_for_planner(tool));
    std::vector<pb::VolumeEntry> entries;
    entries.reserve(entries_by_id.size());
    for (auto& [id, entry] : entries_by_id) entries.push_back(std::move(entry));
    co_await run_concurrently(entries.size(), kJobConcurrency, [&](size_t index) {
      return drain_standby(context, tool, entries[index]);
    });
    co_return {};
  }

  // Returns when no standby is left, or none has been on its way for kPlannerTimeout.
  Task<Result<>> wait_for_planner(Tool& tool) const {
    size_t previous_count = SIZE_MAX;
    for (TimePoint advance_time; true; co_await tool.get_loop().sleep_for(kPlannerPollInterval)) {
      CO_TRY_ASSIGN(auto entries, co_await list_remaining_entries(tool));
      std::erase_if(entries, [&](const pb::VolumeEntry& entry) {
        return !has_standby_copy(entry) || entry.purge_time_ns() != 0;
      });
      CO_TRY(co_await tool.load_servers());
      const bool is_copying = std::ranges::any_of(entries, [&](const pb::VolumeEntry& entry) {
        const auto is_running = [&](const std::string& name) {
          const auto server = tool.find_server(name);
          return server && !(*server)->is_unresponsive();
        };
        return is_running(entry.server()) && is_running(entry.standby().server()) &&
               (!entry.next_standby_server().empty() || entry.standby().server() != server_);
      });
      if (is_copying || std::exchange(previous_count, entries.size()) != entries.size())
        advance_time = Clock::now();
      if (entries.empty() || Clock::now() >= advance_time + kPlannerTimeout) co_return {};
    }
  }

  Task<> drain_standby(Context& context, Tool& tool, const pb::VolumeEntry& entry) {
    Result<std::string> target = "(automatic)";
    if (!is_dry_run_ && entry.purge_time_ns() != 0) {
      target = co_await add_standby(context, entry, {});
    } else if (!is_dry_run_) {
      target = co_await find_new_standby(tool, entry.id());
    }
    record_replacement(entry.id(), entry.name() + " (standby)", server_, target);
  }

  Task<Result<std::string>> find_new_standby(Tool& tool, uint64_t volume_id) const {
    CO_TRY_ASSIGN(const auto lookup, co_await tool.get_location().lookup_volume(
                                         VolumeId{volume_id}, client::Consistency::kLinearizable,
                                         tool.get_deadline()));
    if (!has_standby_copy(lookup.volume())) co_return lookup.volume().standby().server();
    co_return make_error(ErrorCode::kNoSpace,
                         "its standby stays, because {} does not answer or no other running file "
                         "server has space for it",
                         lookup.volume().server());
  }

  Task<> drain_replica(Tool& tool, const pb::VolumeEntry& entry) {
    if (!has_configured_replica(entry)) co_return;
    Result<std::string> target = "(automatic)";
    if (!is_dry_run_) target = co_await replace_replica(tool, entry, server_);
    record_replacement(entry.id(), entry.name() + ".readonly", server_, target);
  }

  std::string server_;
  bool cancels_ = false;
};

const Registration<BalanceCell> kBalance(
    "balance", "Move volumes until the disks are equally full, or the servers equally loaded",
    "cellfs balance --dry-run");
const Registration<DrainServer> kDrain("server drain",
                                       "Move all volumes and read-only copies off a file server",
                                       "cellfs server drain file-2");

}  // namespace
}  // namespace cellfs::cli
