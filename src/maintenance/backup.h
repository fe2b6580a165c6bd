// Clones and dumps volumes into a repository.
#pragma once

#include "maintenance/repository.h"
#include "maintenance/sweep.h"

namespace cellfs::maintenance {

struct BackupOptions {
  VolumeSelection selection;
  // Of nightly snapshots. Without it, a volume keeps as many as it has, or else the default.
  std::optional<uint64_t> snapshot_count;
};

struct BackupReport {
  SweepReport sweep;
  uint64_t changed_count = 0;
  uint64_t bytes_written = 0;
  std::vector<std::string> damaged_volumes;  // Dumped without their unreadable ranges.
  Duration clone_duration{};                 // The longest that one server took.
  Duration total_duration{};
};

// A volume counts as done once its dump is durable. A run that is killed loses at most the last few
// seconds of small dumps and the large ones in progress; the next run skips what is done.
Task<Result<BackupReport>> run_backup(Tool& tool, const Repository& repository,
                                      BackupOptions options, ProgressCallback on_progress);

}  // namespace cellfs::maintenance
