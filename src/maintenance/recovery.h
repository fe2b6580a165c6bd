// Recovery of a lost disk, server or cell from a repository.
#pragma once

#include "maintenance/repository.h"
#include "maintenance/restore.h"
#include "proto/location_admin.pb.h"

namespace cellfs::maintenance {

// Adds the volume entries, users and groups to the repository, if they have changed. Returns the
// bytes written.
Task<Result<uint64_t>> back_up_database(Tool& tool, const Repository& repository,
                                        const pb::DatabaseExport& database);

// kConflict if `database` is that of a new cell, and the repository has an earlier one. The empty
// cell would become the newest backup, which a restore takes and pruning prefers.
Task<Result<>> check_not_awaiting_restore(Tool& tool, const Repository& repository,
                                          const pb::DatabaseExport& database);
// Fills the location database of a newly initialized cell.
Task<Result<>> restore_database(Tool& tool, const Repository& repository, int64_t time_ns);

Task<Result<RestoreReport>> restore_chain(Tool& tool, const Repository& repository, Chain chain,
                                          RestoreTarget target);

struct RecoveryOptions {
  std::string server;  // Empty: every server.
  // Empty: each volume's own. Another requires that its store is retired.
  std::string target_server;
  Shard shard;
  int64_t time_ns = INT64_MAX;
  bool releases_volumes = false;  // For read-only copies that were lost too.
};

struct RecoveryReport {
  uint64_t restored_count = 0;
  std::vector<VolumeFailure> failures;
};

// Restores the volumes that are offline or missing on their server, first those that users are
// asking for. It never touches a volume that serves, so it can be run again after an interruption.
Task<Result<RecoveryReport>> restore_lost_volumes(Tool& tool, const Repository& repository,
                                                  RecoveryOptions options,
                                                  ProgressCallback on_progress);

}  // namespace cellfs::maintenance
