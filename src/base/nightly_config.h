// The [nightly] section of a backup host, which its supervisor and `cellfs nightly run` both read.
#pragma once

#include <string>

#include "base/config.h"

namespace cellfs {

// How many of a volume's most recent days, weeks and months with a dump keep their last dump.
struct RetentionPolicy {
  uint64_t daily_count = 14;
  uint64_t weekly_count = 8;
  uint64_t monthly_count = 12;
};

// Selects the volumes whose ID is `index` modulo `count`.
struct Shard {
  bool contains(uint64_t volume_id) const { return volume_id % count == index; }

  uint64_t index = 0;
  uint64_t count = 1;
};

// Where `cellfs offsite copy` sends the repository.
struct OffsiteConfig {
  std::string remote;  // In rclone's syntax.
  Path key_file;
  Path rclone_config_file;  // Empty: rclone's default.
  Duration full_copy_period = std::chrono::days(90);
};

struct NightlyConfig {
  Path repository;
  std::chrono::minutes time_of_day = 3h;  // Local time.
  Shard shard;
  RetentionPolicy retention;
  uint64_t snapshot_count = 14;     // Nightly snapshots that stay on the file servers.
  uint64_t scrub_period_days = 30;  // Every volume's data is read once in this many nights.
  Duration hang_timeout = 10min;    // The supervisor kills a run that is silent for this long.
  std::optional<OffsiteConfig> offsite = {};
};

// Files in the repository that describe the last run.
inline constexpr char kNightlyReportFile[] = "report.json";
inline constexpr char kLastNightFile[] = "last-night";
// The end_time_s of the last report that a complete off-site copy has.
inline constexpr char kOffsiteTimeFile[] = "offsite-time";

Result<NightlyConfig> read_nightly_config(const ConfigTable& root);
// rclone would take anything else for a local directory.
Result<> check_offsite_remote(const std::string& remote);

int64_t get_current_day();  // Since the epoch, in UTC.

// True on one day in `period_days`, which `volume_id` selects. Spreads periodic work evenly. The
// `missed_day_count` days before today count too.
bool is_due_today(uint64_t volume_id, uint64_t period_days, uint64_t missed_day_count = 0);

// The local date, as YYYY-MM-DD, on which the clock last passed `time_of_day`.
std::string get_due_night(std::chrono::minutes time_of_day, int64_t wall_time_ns);

// Whether a run is due after that of `last_night`. A daylight-saving change that skips or repeats
// `time_of_day` still gives one run.
bool is_night_due(std::chrono::minutes time_of_day, const std::string& last_night,
                  int64_t wall_time_ns);

}  // namespace cellfs
