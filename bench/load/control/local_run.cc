#include "load/control/local_run.h"

#include <fmt/format.h>
#include <sched.h>

#include "base/log.h"
#include "load/control/fill.h"
#include "load/control/shard_run.h"

namespace cellfs::load {
namespace {

constexpr size_t kDefaultServerCpuCount = 4;
constexpr Duration kCellStartTimeout = 2min;
constexpr Duration kStartDelay = 300ms;  // For the first probe of each server.

std::vector<int> get_thread_cpus() {
  cpu_set_t set;
  CHECK(sched_getaffinity(0, sizeof(set), &set) == 0);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

// Threads and processes that this thread starts inherit them.
void set_thread_cpus(const std::vector<int>& cpus) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  CHECK(sched_setaffinity(0, sizeof(set), &set) == 0);
}

// Gives file-0 CPUs of its own, and returns the rest, which the other file servers share with
// everything else.
Result<std::vector<int>> assign_cpus(std::vector<int> cpus, std::optional<size_t> requested_count,
                                     supervisor::LocalCellOptions& cell) {
  const size_t count = requested_count.value_or(
      cpus.size() >= 2 * kDefaultServerCpuCount ? kDefaultServerCpuCount : 0);
  if (count >= cpus.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--server-cpus {} leaves none of the {} available CPUs for the clients",
                      count, cpus.size());
  }
  if (count == 0) return cpus;
  cell.cpus_by_node["file-0"].assign(cpus.begin(), cpus.begin() + count);
  cpus.erase(cpus.begin(), cpus.begin() + count);
  for (size_t index = 0; index < (cell.file_server_count - 1) * count; ++index) {
    cell.cpus_by_node[fmt::format("file-{}", 1 + index / count)].push_back(
        cpus[index % cpus.size()]);
  }
  return cpus;
}

Result<pb::RunReport> fill_and_run(RunPlan& plan, const supervisor::LocalCell& cell,
                                   Testbed& testbed) {
  TRY(cell.start_all(kCellStartTimeout));
  TRY(plan.load_cell_config(cell.get_admin_config_path()));
  TRY_ASSIGN(const auth::TokenSigner signer, cell.load_token_signer());
  const TimePoint begin_time = Clock::now();
  TRY(create_dataset(plan, signer));
  TRY(fill_shard_volumes(plan));
  TRY(release_dataset(plan));
  const Duration fill_duration = Clock::now() - begin_time;
  TRY_ASSIGN(pb::RunReport report,
             run_shard(plan, {.local_cell = &cell, .testbed = &testbed, .agree_on_start_time = [] {
                                return Clock::now() + kStartDelay;
                              }}));
  (*report.mutable_phase_durations_s())["fill"] = to_seconds(fill_duration);
  return report;
}

}  // namespace

Result<pb::RunReport> run_on_local_cell(RunPlan& plan, const RunOptions& options) {
  supervisor::LocalCellOptions cell_options{
      .file_server_count = plan.workload.file_server_count,
      .location_server_count = plan.workload.location_server_count,
      .file_server_settings = fmt::format("{}", fmt::join(options.file_server_settings, "\n")),
      .stops_with_creator = true};
  const std::vector<int> all_cpus = get_thread_cpus();
  TRY_ASSIGN(auto shared_cpus, assign_cpus(all_cpus, options.server_cpu_count, cell_options));
  TRY_ASSIGN(Testbed testbed, Testbed::create(plan, options, cell_options, shared_cpus));
  TRY_ASSIGN(const auto cell,
             supervisor::LocalCell::create(plan.directory.parent_path() / "cell", cell_options));
  set_thread_cpus(shared_cpus);
  Result<pb::RunReport> report = fill_and_run(plan, cell, testbed);
  set_thread_cpus(all_cpus);
  if (const Result<> stopped = cell.stop_all(); !stopped)
    log_warning("{}", stopped.error().message);
  return report;
}

}  // namespace cellfs::load
