#include "load/control/worker_pool.h"

#include <cmath>
#include <csignal>

#include "base/daemon.h"
#include "load/clients/worker.h"
#include "load/control/child_process.h"
#include "load/report/statistics.h"

namespace cellfs::load {
namespace {

// Well below what a worker can do, so that it adds little queueing delay of its own.
constexpr double kRatePerWorker = 12'000;
constexpr double kBytesPerCostUnit = 16'384;
constexpr double kEntriesPerCostUnit = 50;
constexpr double kCpuShare = 0.8;  // The rest is for tools and other servers.
constexpr double kDescriptorShare = 0.8;
// Each costs the worker a handshake, which real clients would all perform in parallel.
constexpr double kConnectionsPerWorker = 1000;
constexpr double kReconnectionsPerWorker = 60;  // These are measured, and take it 1 ms each.

// The group's peak rate, in operations that cost a worker as much as a stat.
double get_weighted_rate(const Workload& workload, const ClientGroup& group) {
  const VolumeGroup& volumes = workload.volume_groups[group.volume_group];
  const double weight = 1 +
                        group.get_mix_share(Operation::kRead, Operation::kAppend) *
                            group.io_size_bytes.estimate_mean() / kBytesPerCostUnit +
                        group.get_mix_share(Operation::kList, Operation::kList) *
                            volumes.files_per_directory.estimate_mean() / kEntriesPerCostUnit;
  return weight * std::ranges::max(group.rate, {}, &RatePoint::operations_per_s).operations_per_s;
}

size_t get_connections_per_client(const Workload& workload, const ClientGroup& group) {
  const VolumeGroup& volumes = workload.volume_groups[group.volume_group];
  const size_t move_count = std::ranges::count(workload.events, Action::kMove, &Event::action);
  const size_t servers_per_volume =
      1 + volumes.replica_count + (volumes.has_standby ? 1 : 0) + move_count;
  const bool has_one_server_set =
      group.uses_own_volume || (volumes.placement == Placement::kSingle && servers_per_volume == 1);
  const size_t server_count = (has_one_server_set ? 1 : volumes.count) * servers_per_volume;
  return std::min<size_t>(server_count, workload.file_server_count) +
         (group.is_storm ? kMaxStormConnections : 0);
}

pb::WorkerTask make_common_task(const RunPlan& plan) {
  pb::WorkerTask task;
  task.set_workload_file(plan.workload.path);
  task.set_volume_prefix(plan.workload.volume_prefix);
  task.set_window_s(plan.workload.window_s);
  const VolumeGroup& last_group = plan.workload.volume_groups.back();
  task.set_mount_count(last_group.is_for_mounts ? last_group.count : 0);
  task.set_directory(plan.directory);
  task.set_config_file(plan.config_file);
  task.set_rate_scale(plan.rate_scale);
  task.set_shard_index(plan.shard_index);
  task.set_shard_count(plan.shard_count);
  task.set_tool_shard_count(plan.tool_shard_count);
  task.set_allows_io_errors(plan.allows_io_errors);
  task.mutable_faulted_nodes()->Add(plan.faulted_nodes.begin(), plan.faulted_nodes.end());
  task.mutable_lost_servers()->Add(plan.lost_servers.begin(), plan.lost_servers.end());
  if (plan.injected_fault) task.set_injected_fault(std::to_underlying(*plan.injected_fault));
  return task;
}

// Groups get CPUs in ascending order of rate, so an overloading group gets what the others leave.
std::vector<pb::WorkerTask> plan_tasks(const RunPlan& plan) {
  const std::vector<ClientGroup>& groups = plan.workload.client_groups;
  std::multimap<double, uint32_t> groups_by_rate;
  for (uint32_t index = 0; index < groups.size(); ++index) {
    if (const auto shard = plan.find_shard_position(groups[index])) {
      groups_by_rate.emplace(
          get_weighted_rate(plan.workload, groups[index]) * plan.rate_scale / shard->count, index);
    }
  }
  pb::WorkerTask task = make_common_task(plan);
  std::vector<pb::WorkerTask> tasks;
  const double usable_cpu_count = get_cpu_count() * kCpuShare;
  double free_cpu_count = usable_cpu_count;
  size_t remaining_group_count = groups_by_rate.size();
  for (const auto& [rate, group_index] : groups_by_rate) {
    const ClientGroup& group = groups[group_index];
    const ShardPosition shard = plan.find_shard_position(group).value();
    const double client_count =
        std::ceil((static_cast<double>(group.count) - shard.index) / shard.count);
    const double connection_count = client_count * get_connections_per_client(plan.workload, group);
    const double cpu_count =
        std::min(rate / kRatePerWorker, free_cpu_count / remaining_group_count--);
    free_cpu_count -= cpu_count;
    const bool reconnects = std::ranges::any_of(plan.workload.events, [&](const Event& event) {
      return event.action == Action::kStart ||
             (event.action == Action::kReconnectClients && event.group == group_index);
    });
    const bool may_fail_over =
        plan.workload.volume_groups[groups[group_index].volume_group].has_standby;
    const double handshake_worker_count =
        connection_count /
        (reconnects || may_fail_over ? kReconnectionsPerWorker : kConnectionsPerWorker);
    // Handshakes come in bursts, so the workers for them may share CPUs with other groups.
    const double worker_count =
        std::max({cpu_count, std::min(handshake_worker_count, usable_cpu_count),
                  connection_count / (raise_descriptor_limit() * kDescriptorShare)});
    task.set_group_index(group_index);
    task.set_worker_count(std::min(std::ceil(worker_count), client_count));
    task.set_has_low_priority(groups_by_rate.size() > 1 && remaining_group_count == 0 &&
                              rate / kRatePerWorker > cpu_count);
    for (uint32_t index = 0; index < task.worker_count(); ++index) {
      task.set_worker_index(index);
      tasks.push_back(task);
    }
  }
  return tasks;
}

std::unexpected<Error> make_worker_error(const Path& directory, std::optional<int> exit_status) {
  return make_error(ErrorCode::kInternal, "worker {} {}: {}", directory.string(),
                    exit_status ? fmt::format("exited with status {}", *exit_status) : "hung",
                    read_file(directory / "log").value_or(""));
}

}  // namespace

WorkerPool::~WorkerPool() {
  for (const Worker& worker : workers_) worker.process.send_signal(SIGKILL);
  for (Worker& worker : workers_) worker.process.wait_for_exit(10s);
}

Task<Result<>> WorkerPool::start_workers(Testbed* testbed) {
  for (const pb::WorkerTask& task : plan_tasks(plan_)) CO_TRY(start_worker(task, testbed));
  for (Worker& worker : workers_) {
    while (!std::filesystem::exists(worker.directory / kWorkerReadyFile)) {
      if (const std::optional<int> status = worker.process.wait_for_exit(0s)) {
        co_return make_worker_error(worker.directory, status);
      }
      co_await loop_.sleep_for(5ms);
    }
  }
  co_return Result<>{};
}

Result<> WorkerPool::start_worker(const pb::WorkerTask& task, Testbed* testbed) {
  const Path directory =
      plan_.directory / fmt::format("workers/{}-{}", task.group_index(), task.worker_index());
  TRY(make_directories(directory));
  TRY(write_file_atomically(directory / kWorkerTaskFile, task.SerializeAsString()));
  Launcher arguments;
  if (testbed) {
    const ClientGroup& group = plan_.workload.client_groups[task.group_index()];
    TRY_ASSIGN(arguments, testbed->assign_client_host(group.host_group));
  }
  arguments.insert(arguments.end(), {get_program_path("cellfs-load"), "worker", directory});
  TRY_ASSIGN(Process process,
             Process::start({.arguments = std::move(arguments),
                             .error_file = directory / "log",
                             .starts_session = true,  // Its own scheduler autogroup.
                             .dies_with_parent = true}));
  workers_.push_back({directory, std::move(process)});
  return {};
}

Task<Result<>> WorkerPool::run_clients(pb::RunReport& report) {
  if (workers_.empty()) {
    co_await loop_.sleep_for(plan_.get_end_time() - Clock::now());
    co_return Result<>{};
  }
  CO_TRY(write_file_atomically(workers_.front().directory / kWorkerStartFile,
                               std::to_string(plan_.start_time.time_since_epoch().count())));
  const TimePoint deadline = plan_.get_end_time() + kDrainTimeout + kOutcomeTimeout + 2min;
  for (Worker& worker : workers_) {
    const std::optional<int> status = co_await wait_for_process(loop_, worker.process, deadline);
    // Without its mutations, the other workers' results cannot be checked.
    if (status != 0) co_return make_worker_error(worker.directory, status);
    CO_TRY_ASSIGN(const pb::RunReport part, load_report(worker.directory / kWorkerReportFile));
    merge_report(report, part);
  }
  co_return Result<>{};
}

}  // namespace cellfs::load
