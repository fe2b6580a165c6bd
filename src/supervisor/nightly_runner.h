#pragma once

#include "base/cell_config.h"
#include "base/nightly_config.h"
#include "base/process.h"
#include "proto/supervisor.pb.h"
#include "runtime/event_loop.h"

namespace cellfs::supervisor {

// Starts `cellfs nightly run` once for each night, also for one that passed during downtime, and
// again if the run crashed, hung or left volumes out. Used only on its loop's thread.
class NightlyRunner {
 public:
  NightlyRunner(EventLoop& loop, const Config& config, NightlyConfig nightly, Path log_path);

  pb::NightlyStatus get_status();

 private:
  void advance_state();
  void check_heartbeat();
  Result<> start_run(const std::string& night);
  Result<> handle_exit(int exit_status);

  NightlyConfig nightly_;
  Path heartbeat_path_;
  std::filesystem::file_time_type heartbeat_write_time_;
  TimePoint heartbeat_time_;
  ProcessOptions process_options_;
  std::string last_night_;
  std::string running_night_;
  int failure_count_ = 0;
  int64_t start_time_s_ = 0;  // Of the last attempt.
  std::optional<pb::NightlyReport> report_;
  std::filesystem::file_time_type report_write_time_;
  TimePoint next_attempt_time_;
  std::optional<Process> process_;
  Timer timer_;
};

}  // namespace cellfs::supervisor
