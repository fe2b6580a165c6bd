#pragma once

#include <future>

#include "base/process.h"
#include "proto/supervisor.pb.h"

namespace cellfs::supervisor {

// Runs a `cellfs` command whenever its owner finds it due, with a growing delay after failures.
// It never waits for the command or its log. Not thread-safe.
class ScheduledCommand {
 public:
  // `arguments` follow the program's name. A run is killed after `timeout`.
  ScheduledCommand(std::vector<std::string> arguments, const Path& log_path,
                   Duration max_retry_delay, Duration timeout);

  // Call it periodically. Returns true once after each successful run.
  bool advance_state(bool is_due);

  // Its work is done, also if someone else has run it.
  void forget_failure();

  // Without success_time_s and is_overdue.
  pb::ScheduledCommandStatus get_status() const;

 private:
  void handle_failure(std::string error);
  void read_error_from_log();

  ProcessOptions process_options_;
  std::string name_;
  Duration max_retry_delay_;
  Duration timeout_;
  std::optional<Process> process_;
  TimePoint start_time_;
  TimePoint next_attempt_time_;
  Duration retry_delay_{};
  std::string error_;
  std::future<std::string> logged_error_;
};

}  // namespace cellfs::supervisor
