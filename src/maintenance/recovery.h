// Recovery of a lost disk, server or cell from a repository.
#pragma once

#include <map>

#include "maintenance/repository.h"
#include "maintenance/restore.h"

namespace cellfs::maintenance {

Task<Result<RestoreReport>> restore_chain(Tool& tool, const Repository& repository, Chain chain,
                                          RestoreTarget target);

// Fails if restoring `chain` into the volume `name` would replace a standby that is newer and is
// all that is left of the volume.
Task<Result<>> check_no_newer_standby(Tool& tool, const Repository& repository, const Chain& chain,
                                      std::string name);

struct RecoveryOptions {
  std::string server;  // Empty: every server.
  // Empty: each volume's own. Another requires that its store is retired.
  std::string target_server;
  Shard shard;
  Shard current_shard;  // The repository's dumps of other volumes may be obsolete.
  int64_t time_ns = INT64_MAX;
  // Their exported entries, by ID. Those that have lost their release get it again, or are
  // reported.
  std::map<uint64_t, pb::VolumeEntry> released_volumes;
  std::vector<pb::DumpEntry> unexported_volumes;  // Reported unless the cell has them.
};

struct RecoveryReport {
  uint64_t restored_count = 0;
  std::vector<VolumeFailure> failures;
};

// Restores the volumes whose contents are lost, first those that users are asking for, each from
// its dump, or a newer standby or release. A restore commits only if its volume is still lost, so
// runs may repeat and overlap. Every selected volume that remains offline, for example on a disk
// that is not mounted, is reported as a failure.
Task<Result<RecoveryReport>> restore_lost_volumes(Tool& tool, const Repository& repository,
                                                  RecoveryOptions options,
                                                  ProgressCallback on_progress);

}  // namespace cellfs::maintenance
