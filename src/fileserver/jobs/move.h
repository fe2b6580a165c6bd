// The steps of a move, on the source and on the target. jobs/move_protocol.h has its decisions.
#pragma once

#include "fileserver/jobs/move_protocol.h"
#include "fileserver/jobs/steps.h"

namespace cellfs::fileserver {

// Repeats `send_round`, which returns its bytes, until little is left to send. The volume's writers
// pause as `throttle` says, until it is destroyed.
Task<Result<>> run_copy_rounds(Context& context, LocalVolume& local,
                               std::shared_ptr<WriterThrottle> throttle,
                               std::function<Task<Result<uint64_t>>()> send_round);

// Sends the volume with its snapshots and records, and hands it off. The only completion that it
// returns is a failure, after which the volume serves here.
Task<StepResult> copy_to_target(Context& context, LocalVolume& local, const pb::VolumeEntry& entry);

// Tells the target of a stored handoff, and draws no conclusion from its answer.
Task<StepResult> repeat_handoff(Context& context, LocalVolume& local, const pb::VolumeEntry& entry);

// Tells the target whether the volume was handed off, and completes the job by its answer.
Task<StepResult> send_move_decision(Context& context, LocalVolume& local,
                                    const pb::VolumeEntry& entry);

// Whether the outcome of the entry's move may be on a partition that is not open. Aborting the move
// would take the volume offline when that partition returns.
bool awaits_move_partition(const Context& context, const pb::VolumeEntry& entry);

// Fails the job on its target. A sealed copy is kept, and becomes a removed volume.
Task<StepResult> abandon_move(Context& context, LocalVolume& local, const pb::VolumeEntry& entry);

void add_move_handlers(rpc::Server& server, Context& context);

}  // namespace cellfs::fileserver
