#include "supervisor/node_status.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "base/metrics.h"
#include "base/units.h"

namespace cellfs::supervisor {
namespace {

// A day, plus slack for a run that takes longer than the one before.
constexpr Duration kMaxReportAge = 30h;
constexpr Duration kMaxNightlySilence = 15s;

void add_process_problem(pb::ServerStatus& node, const pb::SupervisorStatus& supervisor) {
  const auto format_remedy = [](std::string_view verb) {
    return fmt::format("run `cellfs server {} NODE`", verb);
  };
  switch (supervisor.state()) {
    case pb::PROCESS_STATE_RUNNING:
      return;
    case pb::PROCESS_STATE_DOWN:
      return add_problem(node, "the server is marked down", format_remedy("start"));
    case pb::PROCESS_STATE_FROZEN:
      return add_problem(node, "the server is frozen", format_remedy("restart"));
    case pb::PROCESS_STATE_BACKOFF:
      return add_problem(
          node,
          fmt::format("the server keeps exiting with status {}", supervisor.last_exit_status()),
          format_remedy("logs"));
    default:
      return add_problem(node, "the server is " + get_state_label(supervisor.state()),
                         "wait, or " + format_remedy("logs"));
  }
}

void add_process_status(pb::ServerStatus& node, const pb::SupervisorStatus& supervisor) {
  for (int state = 0; state < pb::PROCESS_STATE_NONE; ++state) {
    add_metric(node, "cellfs_server_state", state == supervisor.state() ? 1 : 0,
               {{"state", get_state_label(static_cast<pb::ProcessState>(state))}});
  }
  add_metric(node, "cellfs_server_unexpected_exits_total", supervisor.unexpected_exit_count());
  if (!node.version().empty()) {
    add_metric(node, "cellfs_server_info", 1, {{"version", node.version()}});
    add_metric(node, "cellfs_server_uptime_seconds", node.uptime_s());
  }
  add_process_problem(node, supervisor);
}

void add_nightly_metrics(pb::ServerStatus& node, const pb::NightlyStatus& nightly) {
  const pb::NightlyReport& report = nightly.report();
  add_metric(node, "cellfs_nightly_running", nightly.is_running() ? 1 : 0);
  add_metric(node, "cellfs_nightly_end_timestamp_seconds", report.end_time_s());
  add_metric(node, "cellfs_nightly_duration_seconds", report.duration_s());
  add_metric(node, "cellfs_nightly_volumes", report.volume_count());
  add_metric(node, "cellfs_nightly_written_bytes", report.bytes_written());
  add_metric(node, "cellfs_nightly_failures", report.failed_count());
  add_metric(node, "cellfs_nightly_damaged_volumes", report.damaged_count());
  add_metric(node, "cellfs_nightly_repository_problems", report.repository_problem_count());
  for (const pb::ShardCoverage& shard : report.shards()) {
    add_metric(node, "cellfs_nightly_omitted_volumes", shard.omitted_count(),
               {{"shard_index", std::to_string(shard.shard_index())},
                {"shard_count", std::to_string(shard.shard_count())}});
  }
}

void add_nightly_problems(pb::ServerStatus& node, const pb::NightlyStatus& nightly) {
  const pb::NightlyReport& report = nightly.report();
  const std::string log_remedy = "find the cause in " + nightly.log_path();
  const Duration report_age = Duration(get_wall_time_ns()) - report.end_time_s() * 1s;
  if (nightly.has_aborted()) {
    add_problem(node, "the last nightly run ended early", log_remedy);
  }
  if (nightly.silence_s() * 1s > kMaxNightlySilence) {
    add_problem(node,
                fmt::format("the nightly run has made no progress for {} s", nightly.silence_s()),
                fmt::format("check the repository's disk; `kill -KILL {}` on NODE restarts the run",
                            nightly.pid()));
  }
  if (report_age > kMaxReportAge && (nightly.has_report() || !nightly.is_running())) {
    add_problem(node, fmt::format("no nightly run has finished for {} hours", kMaxReportAge / 1h),
                log_remedy);
  }
  if (report.failed_count() > 0) {
    add_problem(node, fmt::format("failed volume backups and checks: {}", report.failed_count()),
                "find the reasons in " + nightly.report_path());
  }
  if (report.damaged_count() > 0) {
    add_problem(node,
                fmt::format("volumes with damage that the nightly check could not repair ({}): {}",
                            report.damaged_count(), fmt::join(report.damaged_volumes(), ", ")),
                fmt::format("restore the files that {} names, or run `cellfs volume accept-loss`",
                            nightly.report_path()));
  }
  if (report.repository_problem_count() > 0) {
    add_problem(node,
                fmt::format("problems in the backup repository: {}; the first: {}",
                            report.repository_problem_count(), report.first_repository_problem()),
                "check its disk, then run `cellfs backup verify` and `cellfs backup run`");
  }
}

void add_command_status(pb::ServerStatus& node, const pb::ScheduledCommandStatus& command,
                        const std::string& metric_prefix, std::string_view description) {
  add_metric(node, metric_prefix + "_timestamp_seconds", command.success_time_s());
  add_metric(node, metric_prefix + "_failing",
             !command.error().empty() || command.is_overdue() ? 1 : 0);
  if (!command.error().empty()) {
    add_problem(node, fmt::format("the last {} failed: {}", description, command.error()),
                "fix the cause, and it is repeated; see " + command.log_path());
  } else if (command.is_overdue()) {
    add_problem(
        node,
        command.success_time_s() == 0
            ? fmt::format("no {} has finished", description)
            : fmt::format("the last {} is from {}", description,
                          format_wall_time(Duration(command.success_time_s() * 1s).count())),
        (command.is_running() ? "wait for the running one, or see " : "see ") + command.log_path());
  }
}

}  // namespace

std::string get_state_label(pb::ProcessState state) {
  const std::string& name = pb::ProcessState_Name(state);
  return boost::to_lower_copy(name.substr(name.rfind('_') + 1));
}

void add_supervisor_status(pb::ServerStatus& node, const pb::SupervisorStatus& supervisor) {
  const bool has_server = supervisor.state() != pb::PROCESS_STATE_NONE;
  node.set_is_ready(!has_server ||
                    (node.is_ready() && supervisor.state() == pb::PROCESS_STATE_RUNNING));
  if (has_server) add_process_status(node, supervisor);
  if (supervisor.has_nightly()) {
    add_nightly_metrics(node, supervisor.nightly());
    add_nightly_problems(node, supervisor.nightly());
  }
  // Without such a command, its metrics are 0.
  add_command_status(node, supervisor.offsite_copy(), "cellfs_offsite_copy", "off-site copy");
  add_command_status(node, supervisor.user_sync(), "cellfs_user_sync", "user sync");
  if (supervisor.is_token_refused()) {
    add_problem(node, "the cell refuses the node's token, so revocations do not reach it",
                "run `cellfs server invite` and `cellfs server enrol` for it");
  }
  add_metric(node, "cellfs_node_ready", node.is_ready() ? 1 : 0);
  add_metric(node, "cellfs_node_problems", node.problems_size());
}

}  // namespace cellfs::supervisor
