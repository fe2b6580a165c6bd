#include "load/control/shard_run.h"

#include "base/log.h"
#include "load/control/event_schedule.h"
#include "load/control/fill.h"
#include "load/control/parallel_clients.h"
#include "load/control/verification.h"
#include "load/control/worker_pool.h"
#include "load/report/statistics.h"

namespace cellfs::load {
namespace {

constexpr Duration kRegistrationTimeout = 30s;

// The location servers of a new cell register theirs after it is ready.
Task<Result<std::vector<pb::ServerEntry>>> wait_for_control_addresses(
    client::LocationClient& locations) {
  const TimePoint deadline = Clock::now() + kRegistrationTimeout;
  while (true) {
    CO_TRY_ASSIGN(auto servers, co_await list_servers(locations));
    const auto missing = std::ranges::find(servers, "", &pb::ServerEntry::control_address);
    if (missing == servers.end()) co_return servers;
    if (Clock::now() > deadline) {
      co_return make_error(ErrorCode::kTimeout, "{} has registered no control address",
                           missing->name());
    }
    co_await locations.get_loop().sleep_for(50ms);
  }
}

void mark_external_faults(const RunPlan& plan, const std::vector<pb::ServerEntry>& servers,
                          ServerMonitor& monitor) {
  for (const pb::ServerEntry& server : servers) {
    monitor.set_faulted(server.name(), is_declared_node(plan.faulted_nodes, server.name(),
                                                        server.kind() == pb::SERVER_KIND_LOCATION));
  }
}

Task<Result<>> run_clients_and_events(WorkerPool& workers, EventSchedule& events, Testbed* testbed,
                                      pb::RunReport& report) {
  const Completion<> clients_finished;
  const Completion<Result<>> events_result;
  spawn_task(events.run_events(clients_finished),
             [events_result](Result<> result) { events_result.set_value(std::move(result)); });
  Result<> clients_result = co_await workers.run_clients(report);
  if (clients_result && testbed) clients_result = testbed->remove_limits();
  clients_finished.set_value();
  CO_TRY(co_await events_result);
  co_return clients_result;
}

Result<> verify_run(const RunPlan& plan, ShardExchange* exchange, VerificationOptions options,
                    pb::RunReport& report) {
  log_info("verifying");
  const TimePoint begin_time = Clock::now();
  if (exchange) {
    TRY_ASSIGN(options.history_directories, exchange->exchange_histories());
  }
  options.history_directories.push_back(
      get_shard_directory(plan.get_history_directory(), plan.shard_index));
  TRY_ASSIGN(const pb::RunReport findings, verify_volumes(plan, options));
  merge_report(report, findings);
  auto& durations = *report.mutable_phase_durations_s();
  durations["drain"] = to_seconds(begin_time - plan.get_end_time());
  durations["verification"] = to_seconds(Clock::now() - begin_time);
  return {};
}

}  // namespace

Result<pb::RunReport> run_shard(RunPlan& plan, const ShardRunOptions& options) {
  EventLoop loop;
  client::Client client = make_administrator_client(loop, plan);
  std::vector<pb::ServerEntry> servers;  // Only shard 0 watches them.
  if (plan.shard_index == 0) {
    client::LocationClient& locations = client.get_locations().get_location_client();
    TRY_ASSIGN(servers, run_to_completion(loop, wait_for_control_addresses(locations)));
  }
  WorkerPool workers(loop, plan);
  TRY(run_to_completion(loop, workers.start_workers(options.testbed)));
  if (options.testbed) TRY(options.testbed->apply_limits());
  TRY_ASSIGN(plan.start_time, options.agree_on_start_time());
  log_info("running for {:g} s after {:g} s of warm-up", plan.workload.duration_s,
           plan.workload.warmup_s);

  pb::RunReport report;
  std::optional<ServerMonitor> monitor;
  if (plan.has_tools()) {
    monitor.emplace(plan, servers, /*is_cell_local=*/options.local_cell != nullptr);
    mark_external_faults(plan, servers, *monitor);
    EventSchedule events(client, plan, *monitor, options.local_cell, report);
    TRY(run_to_completion(loop, run_clients_and_events(workers, events, options.testbed, report)));
  } else {
    TRY(run_to_completion(loop, workers.run_clients(report)));
  }
  TRY(verify_run(plan, options.exchange, {.clock_skew = options.clock_skew}, report));
  if (monitor) merge_report(report, monitor->finish());
  return options.exchange ? options.exchange->exchange_reports(std::move(report)) : report;
}

}  // namespace cellfs::load
