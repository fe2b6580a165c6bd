// The verification after a run.
#pragma once

#include "load/clients/recorded_access.h"

namespace cellfs::load {

struct VerificationOptions {
  std::vector<Path> history_directories;  // Of every shard.
  Duration clock_skew{0};
};

// Lists every directory and reads every initial file, into the history.
Task<Result<>> read_whole_volume(RecordedAccess& access);

// Reads back this shard's partitions of the volumes and their current releases, and checks their
// histories. Blocks.
Result<pb::RunReport> verify_volumes(const RunPlan& plan, const VerificationOptions& options);

}  // namespace cellfs::load
