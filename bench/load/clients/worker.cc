#include "load/clients/worker.h"

#include <sched.h>

#include <set>

#include "base/log.h"
#include "load/clients/group_meter.h"
#include "load/clients/mount_worker.h"
#include "load/clients/operation_generator.h"
#include "rpc/call_trace.h"

namespace cellfs::load {
namespace {

// An arrival that the worker reaches later than this is not offered.
constexpr Duration kMaxGeneratorLag = 1s;
// Between two polls of the sockets.
constexpr Duration kMaxBatchDuration = 10ms;
// Bounds on a group's outstanding operations, which keep its memory flat under overload. An
// operation beyond them fails at once.
constexpr size_t kMaxOutstandingPerGroup = 262'144;
constexpr size_t kMinOutstandingPerClient = 64;
constexpr size_t kMaxOutstandingBytesPerWorker = 512 * kMiB;

class Worker {
 public:
  Worker(const RunPlan& plan, const ClientGroup& group, const std::vector<uint32_t>& client_indexes)
      : plan_(plan),
        group_(group),
        first_index_(client_indexes.front()),
        random_(derive_seed(~plan.workload.seed, group_.first_client + first_index_)),
        history_(plan.get_history_directory(), plan.shard_index, plan.shard_count),
        recorder_{plan, report_, [this](const Record& record) { history_.add_record(record); },
                  FaultInjector(plan.injected_fault)},
        generator_(group_, recorder_, random_()),
        meter_(plan, group_, report_) {
    const auto get_credentials = [&](uint32_t index) {
      return rpc::Credentials{plan.credentials.tls,
                              plan.dataset.tokens[group_.first_client + index]};
    };
    const auto locations = std::make_shared<client::LocationCache>(
        loop_, get_credentials(first_index_), plan.cell.location_servers);
    for (const uint32_t index : client_indexes) {
      clients_.emplace_back(group_, index, get_credentials(index), locations, resend_queue_,
                            meter_);
    }
  }

  Result<pb::RunReport> run_clients() {
    std::vector<Task<>> tasks;
    tasks.push_back(apply_events());
    tasks.push_back(generate_arrivals());
    tasks.push_back(sample_call_counts());
    run_to_completion(loop_, wait_for_all(std::move(tasks)));
    run_to_completion(loop_, drain_clients());
    TRY(history_.finish());
    return report_;
  }

 private:
  Task<> sleep_until(double time_s) {
    return loop_.sleep_for(plan_.to_time_point(time_s) - Clock::now());
  }

  Task<> generate_arrivals() {
    ArrivalProcess arrivals(group_.rate, plan_.rate_scale * clients_.size() / group_.count,
                            -plan_.workload.warmup_s, plan_.workload.duration_s);
    TimePoint batch_time;
    while (const std::optional<double> time_s = arrivals.draw_next_time(random_)) {
      const TimePoint scheduled_time = plan_.to_time_point(*time_s);
      if (scheduled_time > batch_time || Clock::now() - batch_time > kMaxBatchDuration) {
        // Never a timer that is already due, so that the loop sends and receives in between.
        co_await loop_.sleep_for(std::max<Duration>(scheduled_time - Clock::now(), 20us));
        batch_time = Clock::now();
      }
      SimulatedClient& client = clients_[random_.draw_index(clients_.size())];
      if (client.is_paused()) continue;
      meter_.add_arrival(scheduled_time, batch_time);
      if (batch_time - scheduled_time <= kMaxGeneratorLag) {
        offer_operation(client, scheduled_time);
      } else {
        meter_.add_late_arrival(Operation(draw_weighted_index(random_, group_.cumulative_mix)),
                                scheduled_time);
      }
    }
  }

  void offer_operation(SimulatedClient& client, TimePoint scheduled_time) {
    const OperationChoice choice = generator_.choose_operation(client);
    const size_t max_outstanding_count =
        std::max(kMinOutstandingPerClient, kMaxOutstandingPerGroup / group_.count);
    if (client.outstanding_count < max_outstanding_count &&
        outstanding_bytes_ < kMaxOutstandingBytesPerWorker) {
      spawn_task(run_operation(client, choice, scheduled_time));
    } else {
      meter_.add_outcome({.operation = choice.operation,
                          .volume = choice.volume,
                          .scheduled_time = scheduled_time,
                          .failure = "backlog_full"});
    }
  }

  Task<> run_operation(SimulatedClient& client, OperationChoice choice, TimePoint scheduled_time) {
    OperationOutcome outcome{
        .operation = choice.operation, .volume = choice.volume, .scheduled_time = scheduled_time};
    const bool mutates = is_mutation(choice.operation);
    const TimePoint deadline =
        std::min(scheduled_time + kFailureLatency,
                 plan_.get_end_time() + kDrainTimeout + (mutates ? kOutcomeTimeout : 0s));
    const uint64_t buffered_bytes = mutates ? std::min(choice.length, kMaxIoBytes) : 0;
    const uint32_t pause_count = client.get_pause_count();
    ++client.outstanding_count;
    outstanding_bytes_ += buffered_bytes;
    const Result<uint64_t> result = co_await generator_.perform_operation(
        client, choice, {.deadline = deadline, .trace = &outcome.trace});
    --client.outstanding_count;
    outstanding_bytes_ -= buffered_bytes;

    outcome.was_client_paused = client.get_pause_count() != pause_count;
    outcome.data_bytes = result.value_or(0);
    if (!result) {
      const Error& error = result.error();
      outcome.is_data_damaged = is_damage_error(error.code) &&
                                plan_.workload.is_event_target(Action::kCorrupt, choice.volume);
      if (!outcome.is_data_damaged) outcome.failure = get_failure_reason(error.code);
      if (logged_errors_.insert(error.code).second) {
        log_info("first error with code {}: {}", std::to_underlying(error.code), error.message);
      }
    }
    meter_.add_outcome(outcome);
  }

  Task<> apply_events() {
    for (uint32_t index = 0; index < plan_.workload.events.size(); ++index) {
      const Event& event = plan_.workload.events[index];
      co_await sleep_until(event.at_s);
      if (!is_client_action(event.action) ||
          &plan_.workload.client_groups[event.group] != &group_) {
        continue;
      }
      pb::RunReport::Event& outcome = (*report_.mutable_events())[index];
      outcome.set_started_s(plan_.to_workload_time(Clock::now()));
      for (SimulatedClient& client : clients_) {
        if (client.get_index() < event.count) client.apply_action(event.action);
      }
      outcome.set_finished_s(plan_.to_workload_time(Clock::now()));
      outcome.set_run_count(1);
    }
  }

  Task<> sample_call_counts() {
    for (int second = -1; second < plan_.workload.duration_s; ++second) {
      co_await sleep_until(std::min<double>(second + 1, plan_.workload.duration_s));
      std::map<std::string, uint64_t> counts;
      for (const SimulatedClient& client : clients_) {
        for (const rpc::Channel* channel : client.list_channels()) {
          counts[channel->get_endpoint().name] += channel->get_sent_call_count();
        }
      }
      meter_.update_call_counts(second, counts);
    }
  }

  Task<> drain_clients() {
    for (SimulatedClient& client : clients_) client.apply_action(Action::kResumeClients);
    for (const SimulatedClient& client : clients_) {
      while (client.outstanding_count > 0 || !resend_queue_.is_empty())
        co_await loop_.sleep_for(5ms);
    }
    // Otherwise the last mutations of other workers would wait for these leases to expire.
    std::vector<Task<>> surrenders;
    surrenders.reserve(clients_.size());
    for (SimulatedClient& client : clients_)
      surrenders.push_back(client.get_client().surrender_leases());
    co_await wait_for_all(std::move(surrenders));
  }

  const RunPlan& plan_;
  const ClientGroup& group_;
  uint32_t first_index_;
  Random random_;
  pb::RunReport report_;
  HistoryWriter history_;
  Recorder recorder_;
  OperationGenerator generator_;
  GroupMeter meter_;
  std::set<ErrorCode> logged_errors_;
  uint64_t outstanding_bytes_ = 0;
  EventLoop loop_;
  ResendQueue resend_queue_{loop_};
  std::deque<SimulatedClient> clients_;
};

Result<RunPlan> load_plan(const pb::WorkerTask& task) {
  RunPlan plan{.directory = task.directory(),
               .rate_scale = task.rate_scale(),
               .shard_index = task.shard_index(),
               .shard_count = task.shard_count(),
               .tool_shard_count = task.tool_shard_count(),
               .allows_io_errors = task.allows_io_errors()};
  if (task.has_injected_fault()) plan.injected_fault = Violation(task.injected_fault());
  TRY(plan.load_cell_config(task.config_file()));
  TRY_ASSIGN(plan.workload, load_workload(task.workload_file()));
  plan.workload.volume_prefix = task.volume_prefix();
  plan.workload.window_s = task.window_s();
  TRY(add_mount_groups(plan.workload, task.mount_count()));
  plan.lost_servers = {task.lost_servers().begin(), task.lost_servers().end()};
  plan.faulted_nodes = {task.faulted_nodes().begin(), task.faulted_nodes().end()};
  plan.faults = FaultSchedule(plan.workload, plan.faulted_nodes);
  const size_t volume_group = plan.workload.client_groups.at(task.group_index()).volume_group;
  TRY_ASSIGN(plan.dataset, load_manifest(plan.workload, plan.get_manifest_path(),
                                         &plan.workload.volume_groups[volume_group]));
  return plan;
}

std::vector<uint32_t> list_client_indexes(const RunPlan& plan, const pb::WorkerTask& task) {
  const ClientGroup& group = plan.workload.client_groups[task.group_index()];
  const ShardPosition shard = plan.find_shard_position(group).value();
  std::vector<uint32_t> indexes;
  for (uint32_t index = shard.index + shard.count * task.worker_index(); index < group.count;
       index += shard.count * task.worker_count()) {
    indexes.push_back(index);
  }
  return indexes;
}

Result<TimePoint> wait_for_start_time(const Path& worker_directory) {
  TRY(write_file_atomically(worker_directory / kWorkerReadyFile, ""));
  const Path start_path = worker_directory / kWorkerStartFile;
  while (!std::filesystem::exists(start_path)) std::this_thread::sleep_for(5ms);
  TRY_ASSIGN(const std::string text, read_file(start_path));
  return TimePoint(Duration(std::stoll(text)));
}

}  // namespace

Result<> run_worker(const Path& worker_directory) {
  TRY_ASSIGN(const std::string bytes, read_file(worker_directory / kWorkerTaskFile));
  TRY_ASSIGN(const auto task, rpc::Channel::parse_payload<pb::WorkerTask>(bytes));
  if (task.has_low_priority()) {
    // The same share of the CPU, but its wake-ups preempt nobody.
    const sched_param parameters{};
    sched_setscheduler(0, SCHED_BATCH, &parameters);
  }
  TRY_ASSIGN(RunPlan plan, load_plan(task));
  const auto run_clients = [&](auto& worker) -> Result<> {
    TRY_ASSIGN(plan.start_time, wait_for_start_time(worker_directory));
    TRY_ASSIGN(pb::RunReport report, worker.run_clients());
    return save_report(std::move(report), worker_directory / kWorkerReportFile);
  };
  const ClientGroup& group = plan.workload.client_groups[task.group_index()];
  rpc::set_call_trace_name(group.name);
  if (plan.workload.volume_groups[group.volume_group].is_for_mounts) {
    MountWorker worker(plan, group, list_client_indexes(plan, task), worker_directory);
    TRY(worker.start_mounts());
    return run_clients(worker);
  }
  Worker worker(plan, group, list_client_indexes(plan, task));
  return run_clients(worker);
}

}  // namespace cellfs::load
