// The steps of a release, on the source and on each read-only copy.
#pragma once

#include "fileserver/jobs/steps.h"

namespace cellfs::fileserver {

// Has the copies stage a snapshot. The completion asks the database to commit it.
Task<StepResult> release_volume(Context& context, LocalVolume& local, const pb::VolumeEntry& entry);

// Switches the read-only copy to the committed release, which it first pulls if it is not staged.
Task<Result<>> catch_up_replica(Context& context, LocalVolume& local);

void add_replica_handlers(rpc::Server& server, Context& context);

}  // namespace cellfs::fileserver
