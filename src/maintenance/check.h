// Verifies volumes while they serve, and repairs the damaged ones.
#pragma once

#include "maintenance/repository.h"
#include "maintenance/sweep.h"

namespace cellfs::maintenance {

struct CheckOptions {
  VolumeSelection selection;
  // Each run reads the data of one volume in this many, chosen by volume ID and date.
  uint64_t scrub_period_days = 1;
  const Repository* repository = nullptr;      // A further source of replacement data.
  std::set<std::string> suspect_volumes = {};  // Their data is read whatever the period.
  uint64_t missed_day_count = 0;  // The run also reads what was due on these earlier days.
};

struct DamagedVolume {
  std::string server;
  std::vector<std::string> problems;  // As found.
  std::vector<std::string> actions;
  std::vector<std::string> remaining_problems;  // Empty: repaired.
};

struct CheckReport {
  SweepReport sweep;
  uint64_t scrubbed_bytes = 0;
  // By name. A read-only copy is NAME.readonly@SERVER.
  std::map<std::string, DamagedVolume> damaged_volumes;
};

// Never claims or changes a healthy volume.
Task<Result<CheckReport>> run_check(Tool& tool, CheckOptions options, ProgressCallback on_progress);

}  // namespace cellfs::maintenance
