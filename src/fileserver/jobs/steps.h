// Executes the steps that jobs/plan.h selects. Every step can be interrupted and repeated, and
// holds no claim when it returns.
#pragma once

#include "fileserver/jobs/plan.h"
#include "fileserver/volumes/context.h"

namespace cellfs::fileserver {

// A completion ends the volume's job. After an error, the caller plans again later.
using StepResult = Result<std::optional<pb::JobCompletion>>;

// Call it in the same turn of the loop as the plan, which used `local_status` and local.entry. The
// JobRunner runs kRetainCopy and kOfferCopy itself, because they wait for the location database.
Task<StepResult> run_step(Context& context, LocalVolume& local, Step step,
                          LocalVolumeStatus local_status);

pb::JobCompletion make_completion(const pb::VolumeEntry& entry, const Result<>& outcome = {});

// A claim by the entry's job, which waits for the current holder.
ClaimRequest make_job_claim(const pb::VolumeEntry& entry, std::string purpose);

// Gives a copy the entry's incarnation, after which no client uses what it has cached.
Result<> adopt_incarnation(volume::Transaction& transaction, const pb::VolumeEntry& entry);

// Makes an empty volume the read-write one, as the work of the entry's job.
Task<Result<>> create_empty_volume(Context& context, LocalVolume& local, pb::VolumeEntry entry,
                                   volume::TransactionHook guard = {});

}  // namespace cellfs::fileserver
