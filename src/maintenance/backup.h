// Clones and dumps volumes into a repository.
#pragma once

#include "base/snapshot_labels.h"
#include "maintenance/repository.h"
#include "maintenance/sweep.h"

namespace cellfs::maintenance {

struct BackupOptions {
  VolumeSelection selection;
  // Of nightly snapshots. Only the nightly run sets it.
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

// On the snapshot from which the repository's next dump starts.
inline std::string make_base_label(const std::string& repository_id) {
  return kRepositoryLabelPrefix + repository_id;
}
// Keeps a snapshot until it is dumped, whoever moves the other labels.
inline std::string make_pending_label(const std::string& repository_id) {
  return make_base_label(repository_id) + "/pending";
}

// All volumes, unless the report of the last nightly run names a shard. Blocks.
Shard read_nightly_shard(const Repository& repository);

// A volume counts as done once its dump is durable. A run that is killed loses at most the last few
// seconds of small dumps and the large ones in progress; the next run skips what is done.
Task<Result<BackupReport>> run_backup(Tool& tool, const Repository& repository,
                                      BackupOptions options, ProgressCallback on_progress);

}  // namespace cellfs::maintenance
