#include "supervisor/nightly_runner.h"

#include <csignal>
#include <nlohmann/json.hpp>
#include <set>

#include "base/log.h"
#include "supervisor/log_file.h"

namespace cellfs::supervisor {
namespace {

// The delay doubles from 2 s, so the attempts span about two hours. A repeated run skips the
// volumes that are done.
constexpr int kMaxAttemptCount = 13;
constexpr int kMaxListedVolumeCount = 5;
constexpr char kHeartbeatFile[] = "nightly-heartbeat";

std::optional<pb::NightlyReport> read_report(const Path& path) try {
  const auto json = nlohmann::json::parse(read_file(path).value_or(""));
  const auto& backup = json.at("backup");
  const auto& check = json.at("check");
  pb::NightlyReport report;
  report.set_end_time_s(json.at("end_time_s"));
  report.set_duration_s(json.at("total_s"));
  report.set_volume_count(backup.at("volume_count"));
  report.set_bytes_written(backup.at("bytes_written"));
  report.set_failed_count(backup.at("failures").size() + check.at("failures").size());
  report.set_repository_problem_count(json.at("repository_problems").size());
  if (report.repository_problem_count() > 0)
    report.set_first_repository_problem(json.at("repository_problems").at(0).get<std::string>());
  const std::set<std::string> repaired_names = check.at("repaired");
  for (const std::string& name : check.at("damaged").get<std::vector<std::string>>()) {
    if (repaired_names.contains(name)) continue;
    report.set_damaged_count(report.damaged_count() + 1);
    if (report.damaged_volumes_size() < kMaxListedVolumeCount) report.add_damaged_volumes(name);
  }
  return report;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace

NightlyRunner::NightlyRunner(EventLoop& loop, const Config& config, NightlyConfig nightly,
                             Path log_path)
    : nightly_(std::move(nightly)),
      heartbeat_path_(config.node.runtime_directory / kHeartbeatFile),
      process_options_{.arguments = {get_program_path("cellfs"), "nightly", "run", "--config",
                                     config.root.get_file_path(), "--token-file",
                                     config.node.token_file, "--heartbeat-file", heartbeat_path_},
                       .output_file = log_path,
                       .error_file = log_path,
                       .dies_with_parent = true},
      last_night_(read_file(nightly_.repository / kLastNightFile).value_or("")),
      timer_(loop) {
  timer_.start_at(Clock::now(), [this] { advance_state(); });
}

pb::NightlyStatus NightlyRunner::get_status() {
  // An operator's own `cellfs nightly run` also replaces the report.
  const Path report_path = nightly_.repository / kNightlyReportFile;
  std::error_code error;
  const auto write_time = std::filesystem::last_write_time(report_path, error);
  if (std::exchange(report_write_time_, write_time) != write_time)
    report_ = read_report(report_path);

  pb::NightlyStatus status;
  if (report_) *status.mutable_report() = *report_;
  status.set_is_running(process_.has_value());
  status.set_has_aborted(!process_ && status.report().end_time_s() < start_time_s_);
  if (process_) {
    status.set_pid(process_->get_pid());
    status.set_silence_s((Clock::now() - heartbeat_time_) / 1s);
  }
  status.set_report_path(report_path);
  status.set_log_path(process_options_.error_file);
  return status;
}

void NightlyRunner::advance_state() {
  Result<> result;
  if (process_) {
    check_heartbeat();
    if (const auto exit_status = process_->wait_for_exit(0s)) result = handle_exit(*exit_status);
  } else if (is_night_due(nightly_.time_of_day, last_night_, get_wall_time_ns()) &&
             Clock::now() >= next_attempt_time_) {
    result = start_run(get_due_night(nightly_.time_of_day, get_wall_time_ns()));
  }
  if (!result) {
    log_error("nightly run: {}", result.error().message);
    next_attempt_time_ = Clock::now() + 1min;
  }
  timer_.start_at(Clock::now() + 500ms, [this] { advance_state(); });
}

void NightlyRunner::check_heartbeat() {
  std::error_code error;
  const auto write_time = std::filesystem::last_write_time(heartbeat_path_, error);
  if (std::exchange(heartbeat_write_time_, write_time) != write_time)
    heartbeat_time_ = Clock::now();
  if (Clock::now() - heartbeat_time_ > nightly_.hang_timeout) process_->send_signal(SIGKILL);
}

Result<> NightlyRunner::start_run(const std::string& night) {
  if (std::exchange(running_night_, night) != night) failure_count_ = 0;
  log_info("starting the nightly run of {}", night);
  start_time_s_ = Duration(get_wall_time_ns()) / 1s;
  heartbeat_time_ = Clock::now();
  TRY_ASSIGN(process_, Process::start(process_options_));
  return rotate_log(process_options_.error_file);
}

Result<> NightlyRunner::handle_exit(int exit_status) {
  process_.reset();
  if (exit_status != 0) {
    log_warning("the nightly run of {} exited with status {}", running_night_, exit_status);
    if (++failure_count_ < kMaxAttemptCount) {
      next_attempt_time_ = Clock::now() + (1 << failure_count_) * 1s;
      return {};
    }
  }
  last_night_ = running_night_;
  return write_file_atomically(nightly_.repository / kLastNightFile, last_night_);
}

}  // namespace cellfs::supervisor
