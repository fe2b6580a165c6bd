#pragma once

#include <future>

#include "base/cell_config.h"
#include "base/nightly_config.h"
#include "base/process.h"
#include "proto/supervisor.pb.h"
#include "runtime/event_loop.h"
#include "supervisor/scheduled_command.h"

namespace cellfs::supervisor {

// Starts `cellfs nightly run` once for each night, also for one that passed during downtime, and
// again if the run crashed, hung or left volumes out. `cellfs offsite copy` follows each run. Used
// only on its loop's thread, which never accesses the repository, because its file system can hang.
class NightlyRunner {
 public:
  NightlyRunner(EventLoop& loop, const Config& config, NightlyConfig nightly, Path log_path,
                const Path& offsite_log_path);

  void add_status(pb::SupervisorStatus& status);

 private:
  struct StoredReport {
    std::filesystem::file_time_type write_time;
    std::optional<pb::NightlyReport> report;
    int64_t offsite_time_s = 0;
  };

  pb::NightlyStatus get_nightly_status() const;
  void advance_state();
  void advance_offsite_copy();
  void check_heartbeat();
  Result<> start_run(const std::string& night);
  void handle_exit(int exit_status);
  void update_report();

  NightlyConfig nightly_;
  Path heartbeat_path_;
  std::filesystem::file_time_type heartbeat_write_time_;
  TimePoint heartbeat_time_;
  ProcessOptions process_options_;
  std::string last_night_;
  std::future<std::string> stored_last_night_;  // Valid until it has set `last_night_`.
  std::string running_night_;
  int failure_count_ = 0;
  int64_t start_time_s_ = 0;  // Of the last attempt.
  StoredReport stored_report_;
  std::future<StoredReport> next_report_;
  TimePoint next_attempt_time_;
  std::optional<Process> process_;
  std::optional<ScheduledCommand> offsite_copy_;
  Timer timer_;
};

}  // namespace cellfs::supervisor
