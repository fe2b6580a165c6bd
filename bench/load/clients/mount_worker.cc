#include "load/clients/mount_worker.h"

#include <future>
#include <ranges>
#include <thread>

#include "load/clients/mount_user.h"

namespace cellfs::load {

MountWorker::MountWorker(const RunPlan& plan, const ClientGroup& group,
                         std::vector<uint32_t> client_indexes, Path directory)
    : plan_(plan),
      group_(group),
      client_indexes_(std::move(client_indexes)),
      directory_(std::move(directory)),
      server_(std::ranges::min(plan.dataset.service_volumes | std::views::keys, {},
                               get_server_sort_key)),
      meter_(plan, group, report_) {}

Result<> MountWorker::start_mounts() {
  TRY_ASSIGN(cleanup_, CleanupScript::create(
                           directory_ / "mounts.lock",
                           R"(for mount in "$1"/*/; do fusermount3 -u -z "${mount}root"; done)",
                           {directory_}));
  for (const uint32_t index : client_indexes_) {
    TRY_ASSIGN(roots_.emplace_back(), start_mount(index, "user"));
  }
  return {};
}

Result<pb::RunReport> MountWorker::run_clients() {
  std::vector<std::future<Result<pb::RunReport>>> results(roots_.size());
  for (size_t index = 0; index < roots_.size(); ++index) {
    results[index] = std::async(std::launch::async, &MountWorker::run_client, this,
                                client_indexes_[index], roots_[index]);
  }
  pb::RunReport total;
  for (auto& result : results) {
    TRY_ASSIGN(const pb::RunReport findings, result.get());
    merge_report(total, findings);
  }
  merge_report(total, report_);
  return total;
}

Result<Path> MountWorker::start_mount(uint32_t client_index, std::string_view instance) const {
  const Path directory = directory_ / fmt::format("{}-{}", instance, client_index);
  Path root = directory / "root";
  TRY(make_directories(root));
  TRY(write_file_atomically(directory / "token",
                            plan_.dataset.tokens[group_.first_client + client_index]));
  const ProcessOptions options{
      .arguments = {get_program_path("cellfs"), "mount", root, "--foreground", "--volume",
                    plan_.workload.get_volume_name(get_volume(client_index)), "--config",
                    plan_.config_file, "--token-file", directory / "token", "--cache-directory",
                    directory / "cache", "--outage-timeout", std::to_string(kFailureLatency / 1s)},
      .output_file = directory / "log",
      .error_file = directory / "log",
      .dies_with_parent = true};
  TRY_ASSIGN(Process process, Process::start(options));
  const TimePoint deadline = Clock::now() + kFailureLatency;
  std::error_code error;
  while (!std::filesystem::exists(root / get_directory_name(0), error)) {
    if (process.wait_for_exit(5ms) || Clock::now() > deadline) {
      return make_error(ErrorCode::kInternal, "cannot mount {}: {}", root.string(),
                        read_file(options.error_file).value_or(""));
    }
  }
  return root;
}

// The user is serial, so an operation's latency includes its wait for the previous ones.
Result<pb::RunReport> MountWorker::run_client(uint32_t client_index, const Path& root) {
  pb::RunReport findings;
  const uint32_t volume = get_volume(client_index);
  MountUser user(plan_, group_, volume, findings);
  Random random(derive_seed(~plan_.workload.seed, group_.first_client + client_index));
  ArrivalProcess arrivals(group_.rate, 1.0 / group_.count, -plan_.workload.warmup_s,
                          plan_.workload.duration_s);
  while (const std::optional<double> time_s = arrivals.draw_next_time(random)) {
    perform_operation(user, root,
                      {.operation = Operation(draw_weighted_index(random, group_.cumulative_mix)),
                       .volume = volume,
                       .scheduled_time = plan_.to_time_point(*time_s),
                       .trace = {.server = server_}});
  }
  if (plan_.lost_servers.contains(server_)) return findings;
  std::this_thread::sleep_until(plan_.get_end_time());
  TRY_ASSIGN(const Path second_root, start_mount(client_index, "verifier"));
  TRY(user.read_back(second_root));
  return findings;
}

void MountWorker::perform_operation(MountUser& user, const Path& root, OperationOutcome outcome) {
  std::this_thread::sleep_until(outcome.scheduled_time);
  const TimePoint begin_time = Clock::now();
  if (begin_time < plan_.get_end_time() + kDrainTimeout) {  // Otherwise it is unanswered.
    const Result<uint64_t> result = user.perform_operation(root, outcome.operation);
    outcome.data_bytes = result.value_or(0);
    if (!result) outcome.failure = get_failure_reason(result.error().code);
  }
  const std::scoped_lock lock(mutex_);
  meter_.add_arrival(outcome.scheduled_time, begin_time);
  meter_.add_outcome(outcome);
}

uint32_t MountWorker::get_volume(uint32_t client_index) const {
  return plan_.workload.volume_groups[group_.volume_group].first_volume + client_index;
}

}  // namespace cellfs::load
