// `cellfs status`: the cell's health on one screen.
#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "base/metrics.h"
#include "base/units.h"
#include "cli/cell_status.h"
#include "cli/output.h"
#include "cli/volume_calls.h"
#include "supervisor/backup_coverage.h"

namespace cellfs::cli {
namespace {

constexpr Duration kDefaultWaitTimeout = 2min;
constexpr Duration kMaxJobIdleTime = 30s;
constexpr size_t kMaxRowCount = 15;
constexpr size_t kMaxNameCount = 4;

Json describe_node(const NodeStatus& node) {
  const pb::ServerStatus& status = node.status;
  const pb::RecentLoad& load = node.supervisor.load();
  const auto get_count = [&](const char* name) {
    return node.has_server_answered ? Json(std::lround(sum_metric(status, name))) : Json();
  };
  const auto get_rate = [&](Json value) {
    return node.has_server_answered && node.supervisor.has_load() ? std::move(value) : Json();
  };
  return {{"name", status.name()},
          {"state", node.state},
          {"is_ready", status.is_ready()},
          {"calls_per_s", get_rate(std::lround(load.calls_per_s()))},
          {"refused_per_s", get_rate(std::lround(load.refusals_per_s()))},
          {"p99_ms", get_rate(1000 * load.wait_p99_s())},
          {"cpu", get_rate(load.cpu_cores())},
          {"clients", get_count("cellfs_rpc_connections")},
          {"volumes", get_count("cellfs_volumes")},
          {"claims", get_count("cellfs_claims")},
          {"version", node.has_server_answered ? Json(status.version()) : Json()}};
}

Json describe_quorum(const CellStatus& cell_status) {
  Json sync_site;
  size_t ready_count = 0;
  for (const auto& [name, node] : cell_status.nodes) {
    if (node.status.is_sync_site() && cell_status.majority) sync_site = name;
    if (node.status.is_ready())
      ready_count += std::ranges::count(cell_status.location_members, name);
  }
  return {{"has_majority", cell_status.majority.has_value()},
          {"sync_site", sync_site},
          {"ready_count", ready_count},
          {"member_count", cell_status.location_members.size()}};
}

Json describe_volumes(const CellStatus& cell_status) {
  Json counts;
  for (const char* state : {"online", "offline", "needs_repair"}) {
    uint64_t count = 0;
    for (const auto& [name, node] : cell_status.nodes) count += count_volumes(node.status, state);
    counts[state] = count;
  }
  return counts;
}

// The number of running jobs of each kind. Null if no location server answers.
Json describe_jobs(const CellStatus& cell_status) {
  if (!cell_status.jobs) return {};
  std::map<std::string, size_t> counts;
  for (const pb::VolumeEntry& volume : cell_status.jobs->volumes()) {
    ++counts[shorten_enum_name(pb::JobKind_Name(volume.job().kind()))];
  }
  return {{"counts", counts}, {"is_complete", cell_status.jobs->is_complete()}};
}

Json describe_nightly_run(const std::string& name, const pb::NightlyStatus& nightly) {
  const pb::NightlyReport& report = nightly.report();
  const Duration end_time = report.end_time_s() * 1s;
  return {{"backup_host", name},
          {"is_running", nightly.is_running()},
          {"last_end", nightly.has_report() ? Json(format_wall_time(end_time.count())) : Json()},
          {"total_s", std::lround(report.duration_s())},
          {"volumes", report.volume_count()},
          {"failed", report.failed_count()},
          {"damaged", report.damaged_count()},
          {"bytes_written", report.bytes_written()}};
}

Json describe_command(const std::string& name, const pb::ScheduledCommandStatus& command) {
  const Duration time = command.success_time_s() * 1s;
  return {{"node", name},
          {"is_running", command.is_running()},
          {"time", time != 0s ? Json(format_wall_time(time.count())) : Json()},
          {"age_s", time != 0s ? Json((Duration(get_wall_time_ns()) - time) / 1s) : Json()}};
}

// Names the first few jobs that have transferred nothing for kMaxJobIdleTime.
void add_stalled_jobs(const pb::ListJobs::Reply& jobs, const auto& add_problem) {
  size_t count = 0;
  for (int index = 0; index < jobs.volumes_size(); ++index) {
    const pb::Job& job = jobs.volumes(index).job();
    const Duration idle_time = get_idle_time(job, jobs.progress(index));
    if (idle_time < kMaxJobIdleTime || ++count > kMaxNameCount) continue;
    add_problem(fmt::format("job {} ({} of {}) has made no progress for {} s", job.id(),
                            shorten_enum_name(pb::JobKind_Name(job.kind())),
                            jobs.volumes(index).name(), idle_time / 1s),
                fmt::format("check {}{}, or run `cellfs {}`", job.server(),
                            job.target_server().empty() ? "" : " and " + job.target_server(),
                            job.is_cancel_requested() ? "server restart " + job.server()
                                                      : fmt::format("job cancel {}", job.id())));
  }
  if (count <= kMaxNameCount) return;
  add_problem(fmt::format("{} more jobs make no progress", count - kMaxNameCount),
              "see `cellfs job list`");
}

void add_uncovered_volumes(const CellStatus& cell_status, const auto& add_problem) {
  std::vector<pb::NightlyReport> reports;
  reports.reserve(cell_status.nodes.size());
  for (const auto& [name, node] : cell_status.nodes)
    reports.push_back(node.supervisor.nightly().report());
  for (const pb::ShardCoverage& shard : supervisor::find_uncovered_shards(reports)) {
    const bool has_more = std::cmp_greater(shard.omitted_count(), shard.omitted_volumes_size());
    add_problem(
        fmt::format("volumes that no host's last nightly run backed up ({}): {}{}",
                    shard.omitted_count(), fmt::join(shard.omitted_volumes(), ", "),
                    has_more ? " ..." : ""),
        shard.shard_count() == 1
            ? "find the reasons in the repository's report.json, and repeat the run"
            : fmt::format("complete a nightly run on a backup host with shard_index = {} and "
                          "shard_count = {}",
                          shard.shard_index(), shard.shard_count()));
  }
}

// A problem that several nodes report appears once.
Json describe_problems(const CellStatus& cell_status) {
  Json problems = Json::array();
  const auto find_or_add = [&](const std::string& description, const std::string& remedy) -> Json& {
    for (Json& problem : problems) {
      if (problem["description"] == description && problem["remedy"] == remedy) return problem;
    }
    return problems.emplace_back(
        Json{{"nodes", Json::array()}, {"description", description}, {"remedy", remedy}});
  };
  if (!cell_status.majority) {
    find_or_add("the location database accepts no changes: " + cell_status.majority.error().message,
                "start or reconnect a majority of the location servers; if their machine room is "
                "gone for good, run `cellfs zone retire ZONE`");
  } else if (cell_status.lacks_root_volume) {
    find_or_add("there is no root volume",
                "after a loss of the location database, run `cellfs backup restore-cell`; in a new "
                "cell, start the first file server, or run `cellfs volume create root.cell`");
  }
  if (cell_status.jobs) add_stalled_jobs(*cell_status.jobs, find_or_add);
  add_uncovered_volumes(cell_status, find_or_add);
  for (const auto& [name, node] : cell_status.nodes) {
    for (const pb::Problem& problem : node.status.problems()) {
      find_or_add(problem.description(), problem.remedy())["nodes"].push_back(name);
    }
  }
  for (Json& problem : problems) {
    if (problem["nodes"].size() != 1) continue;
    boost::replace_all(problem["remedy"].get_ref<std::string&>(), "NODE",
                       problem["nodes"][0].get<std::string>());
  }
  return problems;
}

Json describe_cell(const std::string& cell_name, const CellStatus& cell_status) {
  const Json problems = describe_problems(cell_status);
  Json cell = {{"cell", cell_name},
               {"is_healthy", cell_status.is_ready() && problems.empty()},
               {"quorum", describe_quorum(cell_status)},
               {"volumes", describe_volumes(cell_status)},
               {"jobs", describe_jobs(cell_status)},
               {"nodes", Json::array()},
               {"nightly", Json::array()},
               {"offsite_copies", Json::array()},
               {"user_syncs", Json::array()},
               {"problems", problems},
               {"warnings", list_zone_warnings(cell_status.zones)}};
  for (const auto& [name, node] : cell_status.nodes) {
    cell["nodes"].push_back(describe_node(node));
    if (node.supervisor.has_nightly()) {
      cell["nightly"].push_back(describe_nightly_run(name, node.supervisor.nightly()));
    }
    if (node.supervisor.has_offsite_copy())
      cell["offsite_copies"].push_back(describe_command(name, node.supervisor.offsite_copy()));
    if (node.supervisor.has_user_sync())
      cell["user_syncs"].push_back(describe_command(name, node.supervisor.user_sync()));
  }
  return cell;
}

// "3 move, 1 release"
std::string format_counts(const Json& counts) {
  std::vector<std::string> parts;
  for (const auto& [name, count] : counts.items()) parts.push_back(count.dump() + " " + name);
  return parts.empty() ? "none" : fmt::format("{}", fmt::join(parts, ", "));
}

// "backup-1: 2027-01-10 03:20:00 (7 h 5 min ago)"
std::string format_command(const Json& command) {
  std::string text = command["node"].get<std::string>() + ": ";
  if (command["time"].is_null()) {
    text += "none yet";
  } else {
    const int64_t age_s = command["age_s"];
    text += fmt::format("{} ({} h {} min ago)", command["time"].get<std::string>(), age_s / 3600,
                        age_s / 60 % 60);
  }
  return command["is_running"] ? text + ", running" : text;
}

void print_summary(const Json& cell) {
  const Json& quorum = cell["quorum"];
  const Json& jobs = cell["jobs"];
  std::string job_text = jobs.is_null() ? "unknown" : format_counts(jobs["counts"]);
  if (!jobs.is_null() && !jobs["is_complete"]) job_text += " and more";
  std::vector<Row> rows = {
      {"Cell:", fmt::format("{} is {}", cell["cell"].get<std::string>(),
                            cell["is_healthy"] ? "healthy" : "NOT healthy")},
      {"Quorum:",
       fmt::format(
           "{}; {} of {} members ready; sync site: {}", quorum["has_majority"] ? "yes" : "NO",
           quorum["ready_count"].dump(), quorum["member_count"].dump(),
           quorum["sync_site"].is_null() ? "none" : quorum["sync_site"].get<std::string>())},
      {"Volumes:", format_counts(cell["volumes"]) + " (on the servers that answer)"},
      {"Jobs:", job_text}};
  if (cell["nightly"].empty()) rows.push_back({"Backup:", "no backup host in [[servers]] answers"});
  for (const Json& copy : cell["offsite_copies"])
    rows.push_back({"Off-site:", format_command(copy)});
  for (const Json& sync : cell["user_syncs"]) rows.push_back({"User sync:", format_command(sync)});
  print_table({}, rows);
}

// A large cell's table keeps the nodes that are not ready, then those with the longest waits.
void print_nodes(Json nodes, bool shows_all) {
  const size_t hidden_count = shows_all ? 0 : nodes.size() - std::min(nodes.size(), kMaxRowCount);
  auto& rows = nodes.get_ref<Json::array_t&>();
  if (hidden_count > 0) {
    std::ranges::sort(rows, [](const Json& left, const Json& right) {
      if (left["is_ready"] != right["is_ready"]) return right["is_ready"].get<bool>();
      return left["p99_ms"] > right["p99_ms"];
    });
    rows.resize(kMaxRowCount);
    std::ranges::sort(rows, {}, [](const Json& row) { return row["name"].get<std::string>(); });
  }
  for (Json& row : rows) row.erase("is_ready");
  if (!rows.empty()) fmt::print("\n");
  print_result(nodes, /*prints_json=*/false);
  if (hidden_count > 0) fmt::print("and {} more nodes (--all shows them)\n", hidden_count);
}

void print_problem(const Json& problem) {
  std::vector<std::string> names = problem["nodes"];
  if (names.size() > kMaxNameCount) {
    names[kMaxNameCount] = fmt::format("{} more", names.size() - kMaxNameCount);
    names.resize(kMaxNameCount + 1);
  }
  const std::string subject = names.empty() ? "cell" : fmt::to_string(fmt::join(names, ", "));
  fmt::print("{}: {}\n    Remedy: {}\n", escape_text(subject),
             escape_text(problem["description"].get<std::string>()),
             escape_text(problem["remedy"].get<std::string>()));
}

void print_cell(const Json& cell, bool shows_all) {
  print_summary(cell);
  print_nodes(cell["nodes"], shows_all);
  if (!cell["nightly"].empty()) fmt::print("\n");
  print_result(cell["nightly"], /*prints_json=*/false);
  if (!cell["problems"].empty()) fmt::print("\n");
  for (const Json& problem : cell["problems"]) print_problem(problem);
  for (const Json& warning : cell["warnings"])
    fmt::print("\nWarning: {}\n", escape_text(warning.get<std::string>()));
}

class ShowStatus : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_flag("--all", shows_all_, "List every node of a large cell");
    arguments.add_flag("--wait", waits_,
                       "First wait for a majority, every node and every protective copy, or fail");
  }

  Task<Result<>> run(Context& context) override {
    const TimePoint deadline = context.get_deadline(waits_ ? kDefaultWaitTimeout : kStatusTimeout);
    const auto collect_status = waits_ ? wait_for_protection : collect_cell_status;
    CO_TRY_ASSIGN(const CellStatus cell_status, co_await collect_status(context, deadline));
    const Json cell = describe_cell(context.config.cell.name, cell_status);
    context.options.prints_json ? print_json(cell) : print_cell(cell, shows_all_);
    co_return waits_ ? cell_status.check_protection() : Result<>();
  }

  bool shows_all_ = false;
  bool waits_ = false;
};

const Registration<ShowStatus> kStatus("status", "Show the cell's health, problems and remedies",
                                       "cellfs status");

}  // namespace
}  // namespace cellfs::cli
