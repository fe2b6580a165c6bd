#include "load/commands.h"

#include <cmath>

#include "base/log.h"
#include "base/units.h"
#include "load/control/existing_cell.h"
#include "load/control/local_run.h"
#include "load/report/event_verdict.h"
#include "load/report/statistics.h"

namespace cellfs::load {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxTrialCount = 12;

// Removes what an earlier run left in `directory`, and nothing else. Returns the directory's lock.
Result<File> prepare_directory(const Path& directory) {
  const Path lock_path = directory / "load.lock";
  const std::array owned_paths = {directory / "cell", directory / "load"};
  for (const Path& path : owned_paths) {
    if (fs::exists(path) && !fs::exists(lock_path)) {
      return make_error(ErrorCode::kExists, "{} exists and is not from cellfs-load", path.string());
    }
  }
  TRY(make_directories(directory));
  TRY_ASSIGN(File lock, File::open(lock_path, O_RDWR | O_CREAT));
  if (!lock.try_lock()) {
    return make_error(ErrorCode::kLocked, "another run is using {}", directory.string());
  }
  for (const Path& path : owned_paths) fs::remove_all(path);
  TRY(make_directories(directory / "load"));
  return lock;
}

Result<RunPlan> make_plan(const RunOptions& options) {
  RunPlan plan{.directory = fs::absolute(options.directory) / "load",
               .rate_scale = options.rate_scale,
               .shard_index = options.shard_index,
               .shard_count = options.shard_count,
               .tool_shard_count = options.tool_shard_count,
               .injected_fault = options.injected_fault};
  TRY_ASSIGN(plan.workload, load_workload(options.workload_file));
  if (!options.config_file.empty()) plan.workload.volume_prefix = options.run_name + ".";
  plan.workload.window_s = options.window_s;
  TRY(add_mount_groups(plan.workload, options.mount_count));
  plan.faulted_nodes = options.faulted_nodes;
  plan.faulted_nodes.insert(options.lost_servers.begin(), options.lost_servers.end());
  plan.faults = FaultSchedule(plan.workload, plan.faulted_nodes);
  plan.allows_io_errors = options.allows_io_errors;
  plan.lost_servers = options.lost_servers;
  for (const Event& event : plan.workload.events) {
    if (event.action == Action::kWipe) plan.lost_servers.insert(event.node);
  }
  return plan;
}

}  // namespace

Result<> describe_workload(const Path& workload_file) {
  TRY_ASSIGN(const Workload workload, load_workload(workload_file));
  uint64_t file_count = 0;
  uint64_t total_bytes = 0;
  for (uint32_t volume = 0; volume < workload.get_volume_count(); ++volume) {
    const InitialVolume plan = plan_volume(workload, volume);
    file_count += plan.files.size();
    for (const InitialFile& file : plan.files) total_bytes += file.size;
  }
  fmt::print("{}: {} volumes, {} files, {}, {} clients, {} events in {:g} s\n", workload.name,
             workload.get_volume_count(), file_count, format_size(total_bytes),
             workload.get_client_count(), workload.events.size(), workload.duration_s);
  for (const ClientGroup& group : workload.client_groups) {
    if (group.is_heavy) fmt::print("Heavy group: {}\n", group.name);
  }
  return {};
}

Result<Json> run_workload(const RunOptions& options) {
  TRY_ASSIGN(RunPlan plan, make_plan(options));
  TRY_ASSIGN(const File lock, prepare_directory(options.directory));
  TRY_ASSIGN(pb::RunReport report, options.config_file.empty()
                                       ? run_on_local_cell(plan, options)
                                       : run_on_existing_cell(plan, options));
  if (!plan.allows_io_errors) judge_events(plan.workload, plan.faults, report);
  Json result = build_result(plan.workload, plan.rate_scale, std::move(report));
  if (options.config_file.empty()) {
    result["testbed"] = {{"network", options.network}, {"disk", options.disk}};
  }
  if (get_violation_count(result) == 0) fs::remove_all(plan.get_history_directory());
  return result;
}

Result<> fill_existing_cell(const RunOptions& options) {
  TRY_ASSIGN(RunPlan plan, make_plan(options));
  TRY_ASSIGN(const File lock, prepare_directory(options.directory));
  return fill_and_publish(plan, options);
}

Result<Json> find_capacity(const RunOptions& options, double precision) {
  RunOptions trial = options;
  Json trials = Json::array();
  Json best;
  double passed_scale = 0;
  double failed_scale = INFINITY;
  while (trials.size() < kMaxTrialCount && failed_scale > passed_scale * (1 + precision)) {
    trial.run_name = fmt::format("{}-{}", options.run_name, trials.size());
    TRY_ASSIGN(Json result, run_workload(trial));
    const double p99_ms = get_worst_p99_ms(result);
    const bool has_passed = is_valid_run(result) && p99_ms <= to_milliseconds(kLatencyLimit);
    trials.push_back({{"rate_scale", trial.rate_scale},
                      {"goodput_per_s", result["goodput_per_s"]},
                      {"worst_p99_ms", p99_ms},
                      {"offered_fraction", result["offered_fraction"]},
                      {"passed", has_passed}});
    log_info("trial {}: {}", trials.size(), trials.back().dump());
    const bool has_violations = get_violation_count(result) > 0;
    if (has_passed || has_violations || passed_scale == 0) best = std::move(result);
    if (has_violations) break;
    (has_passed ? passed_scale : failed_scale) = trial.rate_scale;
    trial.rate_scale = passed_scale == 0          ? failed_scale / 2
                       : std::isinf(failed_scale) ? passed_scale * 2
                                                  : std::sqrt(passed_scale * failed_scale);
  }
  if (passed_scale == 0) {
    best["is_valid"] = false;
    best["problems"].push_back("no rate scale kept every p99 within 20 ms without a violation");
  }
  best["capacity_trials"] = std::move(trials);
  return best;
}

}  // namespace cellfs::load
