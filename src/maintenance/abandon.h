#pragma once

#include "maintenance/sweep.h"

namespace cellfs::maintenance {

struct AbandonReport {
  SweepReport sweep;
  uint64_t changed_count = 0;
};

// Removes a repository's labels from every volume. The repository's dumps stay valid, and its next
// backup may write full dumps.
Task<Result<AbandonReport>> abandon_repository(Tool& tool, std::string repository_id,
                                               ProgressCallback on_progress);

}  // namespace cellfs::maintenance
