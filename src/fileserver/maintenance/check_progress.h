// A check has no timeout for its whole duration, which depends on the volume's snapshots and on the
// users' load. It fails only if its partition stops working.
#pragma once

#include "fileserver/jobs/cancellation.h"
#include "fileserver/maintenance/handlers.h"

namespace cellfs::fileserver {

// `task` continues after an interruption, so it must own what it uses.
template <typename T>
Task<Result<T>> run_until_check_stalls(Context& context, StoredCopy copy, Task<Result<T>> task) {
  const auto check_progress = [&context, copy, start_time = Clock::now()]() -> Result<> {
    TRY(check_not_stalled(copy));
    const Duration duration =
        context.workers.get_stall_duration(*copy.partition, WorkKind::kCheck, start_time);
    if (duration <= kStallTimeout) return {};
    return make_error(ErrorCode::kTimeout, "the partition's checks made no progress for {} s",
                      to_seconds(kStallTimeout));
  };
  return run_interruptible(context.loop, std::move(task), check_progress);
}

}  // namespace cellfs::fileserver
