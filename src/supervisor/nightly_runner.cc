#include "supervisor/nightly_runner.h"

#include <csignal>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/log.h"
#include "supervisor/log_file.h"

namespace cellfs::supervisor {
namespace {

// The delay doubles from 2 s, so the attempts span about two hours. A repeated run skips the
// volumes that are done.
constexpr int kMaxAttemptCount = 13;
constexpr int kMaxListedVolumeCount = 5;
constexpr Duration kMaxOffsiteRetryDelay = 15min;
constexpr Duration kMaxOffsiteAge = 48h;
constexpr char kHeartbeatFile[] = "nightly-heartbeat";

void read_shards(const nlohmann::json& json, pb::NightlyReport& report) {
  const auto add_shard = [&](uint64_t index, uint64_t omitted_count) -> pb::ShardCoverage& {
    pb::ShardCoverage& shard = *report.add_shards();
    shard.set_shard_index(index);
    shard.set_shard_count(json.value("shard_count", 1));
    shard.set_omitted_count(omitted_count);
    return shard;
  };
  // A report of 0.4 describes only the host's own shard.
  if (!json.contains("omitted_by_shard")) {
    add_shard(json.value("shard_index", 0), json.at("backup").at("failures").size());
    return;
  }
  for (const auto& omitted : json.at("omitted_by_shard")) {
    pb::ShardCoverage& shard = add_shard(report.shards_size(), omitted.at("count"));
    for (const auto& name : omitted.at("first_volumes"))
      shard.add_omitted_volumes(name.get<std::string>());
  }
}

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
  read_shards(json, report);
  return report;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

// Waits briefly, so that a healthy repository's result is ready. The thread is detached, so that a
// hung one does not delay the supervisor's exit either.
template <typename Work>
auto access_repository(Work work) {
  constexpr Duration kMaxWait = 250ms;
  std::packaged_task<decltype(work())()> task(std::move(work));
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  result.wait_for(kMaxWait);
  return result;
}

bool is_ready(const auto& future) {
  return future.valid() && future.wait_for(0s) == std::future_status::ready;
}

}  // namespace

NightlyRunner::NightlyRunner(EventLoop& loop, const Config& config, NightlyConfig nightly,
                             Path log_path, const Path& offsite_log_path)
    : nightly_(std::move(nightly)),
      heartbeat_path_(config.node.runtime_directory / kHeartbeatFile),
      process_options_{.arguments = {get_program_path("cellfs"), "nightly", "run", "--config",
                                     config.root.get_file_path(), "--token-file",
                                     config.node.token_file, "--heartbeat-file", heartbeat_path_},
                       .output_file = log_path,
                       .error_file = log_path,
                       .dies_with_parent = true},
      stored_last_night_(access_repository(
          [path = nightly_.repository / kLastNightFile] { return read_file(path).value_or(""); })),
      timer_(loop) {
  if (nightly_.offsite) {
    // It has no timeout, because a full copy can take weeks. rclone ends a stalled transfer.
    offsite_copy_.emplace(
        std::vector<std::string>{"offsite", "copy", "--config", config.root.get_file_path()},
        offsite_log_path, kMaxOffsiteRetryDelay, Duration::max());
  }
  timer_.start_at(Clock::now(), [this] { advance_state(); });
}

// An operator's own `cellfs nightly run` and `cellfs offsite copy` also replace these files.
void NightlyRunner::update_report() {
  if (is_ready(next_report_)) stored_report_ = next_report_.get();
  if (next_report_.valid()) return;
  next_report_ =
      access_repository([directory = nightly_.repository, stored = stored_report_]() mutable {
        std::error_code error;
        const Path path = directory / kNightlyReportFile;
        const auto write_time = std::filesystem::last_write_time(path, error);
        if (write_time != stored.write_time) stored = {write_time, read_report(path)};
        stored.offsite_time_s =
            std::strtoll(read_file(directory / kOffsiteTimeFile).value_or("").c_str(), nullptr, 10);
        return stored;
      });
  if (is_ready(next_report_)) stored_report_ = next_report_.get();
}

void NightlyRunner::add_status(pb::SupervisorStatus& status) {
  update_report();
  *status.mutable_nightly() = get_nightly_status();
  if (!offsite_copy_) return;
  pb::ScheduledCommandStatus& offsite = *status.mutable_offsite_copy() =
      offsite_copy_->get_status();
  offsite.set_success_time_s(stored_report_.offsite_time_s);
  offsite.set_is_overdue(stored_report_.report &&
                         Duration(get_wall_time_ns()) - offsite.success_time_s() * 1s >
                             kMaxOffsiteAge);
}

pb::NightlyStatus NightlyRunner::get_nightly_status() const {
  pb::NightlyStatus status;
  if (stored_report_.report) *status.mutable_report() = *stored_report_.report;
  status.set_is_running(process_.has_value());
  status.set_has_aborted(!process_ && status.report().end_time_s() < start_time_s_);
  if (process_) {
    status.set_pid(process_->get_pid());
    status.set_silence_s((Clock::now() - heartbeat_time_) / 1s);
  }
  status.set_report_path(nightly_.repository / kNightlyReportFile);
  status.set_log_path(process_options_.error_file);
  return status;
}

void NightlyRunner::advance_state() {
  if (is_ready(stored_last_night_)) last_night_ = stored_last_night_.get();
  Result<> result;
  if (process_) {
    check_heartbeat();
    if (const auto exit_status = process_->wait_for_exit(0s)) handle_exit(*exit_status);
  } else if (!stored_last_night_.valid() &&
             is_night_due(nightly_.time_of_day, last_night_, get_wall_time_ns()) &&
             Clock::now() >= next_attempt_time_) {
    result = start_run(get_due_night(nightly_.time_of_day, get_wall_time_ns()));
  }
  if (!result) {
    log_error("nightly run: {}", result.error().message);
    next_attempt_time_ = Clock::now() + 1min;
  }
  if (offsite_copy_) advance_offsite_copy();
  timer_.start_at(Clock::now() + 500ms, [this] { advance_state(); });
}

void NightlyRunner::advance_offsite_copy() {
  update_report();
  const auto& [write_time, report, offsite_time_s] = stored_report_;
  const bool is_current = !report || report->end_time_s() == offsite_time_s;
  if (is_current) offsite_copy_->forget_failure();
  // During a nightly run, the repository may have only a part of the night.
  offsite_copy_->advance_state(!is_current && !process_);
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
  start_log_rotation(process_options_.error_file);
  return {};
}

void NightlyRunner::handle_exit(int exit_status) {
  process_.reset();
  if (exit_status != 0) {
    log_warning("the nightly run of {} exited with status {}", running_night_, exit_status);
    if (++failure_count_ < kMaxAttemptCount) {
      next_attempt_time_ = Clock::now() + (1 << failure_count_) * 1s;
      return;
    }
  }
  last_night_ = running_night_;
  access_repository([path = nightly_.repository / kLastNightFile, night = last_night_] {
    if (const Result<> written = write_file_atomically(path, night); !written)
      log_error("nightly run: {}", written.error().message);
  });
}

}  // namespace cellfs::supervisor
