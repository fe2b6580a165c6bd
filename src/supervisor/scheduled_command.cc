#include "supervisor/scheduled_command.h"

#include <csignal>

#include "base/log.h"
#include "supervisor/log_file.h"

namespace cellfs::supervisor {
namespace {

constexpr Duration kFirstRetryDelay = 2s;
constexpr int kMaxCommandStatus = 3;
constexpr size_t kSearchedLineCount = 20;  // The command's result can follow its error.
constexpr size_t kMaxErrorBytes = 1000;
constexpr std::string_view kErrorPrefix = "cellfs: ";

}  // namespace

ScheduledCommand::ScheduledCommand(std::vector<std::string> arguments, const Path& log_path,
                                   Duration max_retry_delay, Duration timeout)
    : process_options_{.arguments = std::move(arguments),
                       .output_file = log_path,
                       .error_file = log_path,
                       .dies_with_parent = true},
      name_(process_options_.arguments.at(0) + " " + process_options_.arguments.at(1)),
      max_retry_delay_(max_retry_delay),
      timeout_(timeout) {
  process_options_.arguments.insert(process_options_.arguments.begin(), get_program_path("cellfs"));
}

bool ScheduledCommand::advance_state(bool is_due) {
  if (logged_error_.valid() && logged_error_.wait_for(0s) == std::future_status::ready) {
    if (std::string error = logged_error_.get(); !error.empty()) error_ = std::move(error);
  }
  if (!process_) {
    if (!is_due || Clock::now() < next_attempt_time_) return false;
    start_time_ = Clock::now();
    Result<Process> process = Process::start(process_options_);
    if (!process) handle_failure(process.error().message);
    if (process) process_ = *std::move(process);
    start_log_rotation(process_options_.error_file);
    return false;
  }
  if (Clock::now() - start_time_ > timeout_) process_->send_signal(SIGKILL);
  const std::optional<int> status = process_->wait_for_exit(0s);
  if (!status) return false;
  process_.reset();
  if (*status == 0) {
    forget_failure();
    return true;
  }
  handle_failure(fmt::format("it exited with status {}", *status));
  if (*status <= kMaxCommandStatus) read_error_from_log();
  return false;
}

void ScheduledCommand::forget_failure() {
  logged_error_ = {};
  error_.clear();
  retry_delay_ = {};
  next_attempt_time_ = {};
}

void ScheduledCommand::handle_failure(std::string error) {
  logged_error_ = {};
  log_warning("`cellfs {}` failed: {}", name_, error);
  error_ = std::move(error);
  retry_delay_ = std::min(std::max(2 * retry_delay_, kFirstRetryDelay), max_retry_delay_);
  next_attempt_time_ = Clock::now() + retry_delay_;
}

void ScheduledCommand::read_error_from_log() {
  std::promise<std::string> promise;
  logged_error_ = promise.get_future();
  start_log_read(process_options_.error_file, kSearchedLineCount,
                 [promise = std::move(promise)](const auto& lines) mutable {
                   std::string error;
                   for (const std::string& line : lines.value_or(std::vector<std::string>())) {
                     if (line.starts_with(kErrorPrefix))
                       error = line.substr(kErrorPrefix.size(), kMaxErrorBytes);
                   }
                   promise.set_value(std::move(error));
                 });
}

pb::ScheduledCommandStatus ScheduledCommand::get_status() const {
  pb::ScheduledCommandStatus status;
  status.set_is_running(process_.has_value());
  status.set_error(error_);
  status.set_log_path(process_options_.error_file);
  return status;
}

}  // namespace cellfs::supervisor
