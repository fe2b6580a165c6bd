// Waits of a job that end when it is cancelled, even if a disk or a peer never answers.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "fileserver/jobs/transfer_permit.h"

namespace cellfs::fileserver {

inline constexpr Duration kProgressCheckInterval = 100ms;
inline constexpr Duration kStallTimeout = 5min;

// Returns the result of `task`, or the first error of `check_status`, which runs before it and then
// periodically. The task then continues, so it must own what it uses.
template <typename T>
Task<Result<T>> run_interruptible(EventLoop& loop, Task<Result<T>> task,
                                  std::function<Result<>()> check_status) {
  struct State {
    std::optional<Result<T>> result;
    Signal finished;
  };
  CO_TRY(check_status());
  const auto state = std::make_shared<State>();
  spawn_task(std::move(task), [state](Result<T> result) {
    state->result = std::move(result);
    state->finished.notify();
  });
  while (!state->result) {
    CO_TRY(check_status());
    co_await state->finished.wait_for(loop, kProgressCheckInterval);
  }
  co_return *std::move(state->result);
}

// A call for run_interruptible, which owns its request.
template <typename Method>
ReplyTask<Method> send_request(rpc::Channel& channel, typename Method::Request request,
                               TimePoint deadline) {
  co_return co_await channel.call<Method>(request, deadline);
}

// Interrupts `task` with kCancelled once the job is not active, or with kTimeout once it has made
// no progress for `stall_timeout`.
template <typename T>
Task<Result<T>> run_cancellable(Context& context, const LocalVolume& local, uint64_t job_id,
                                Task<Result<T>> task, Duration stall_timeout = kStallTimeout) {
  const auto check_status = [&local, job_id, stall_timeout, progress = local.get_progress(),
                             progress_time = Clock::now()]() mutable -> Result<> {
    if (!local.is_job_active(job_id))
      return make_error(ErrorCode::kCancelled, "job {} was cancelled", job_id);
    if (std::exchange(progress, local.get_progress()) != local.get_progress())
      progress_time = Clock::now();
    if (Clock::now() - progress_time <= stall_timeout) return {};
    return make_error(ErrorCode::kTimeout, "job {} made no progress for {} s", job_id,
                      to_seconds(stall_timeout));
  };
  return run_interruptible(context.loop, std::move(task), check_status);
}

// Fails only with kCancelled, since the jobs that hold the permits have their own timeouts.
inline Task<Result<ScopeGuard>> acquire_job_permit(Context& context, const LocalVolume& local,
                                                   uint64_t job_id,
                                                   TaskSemaphore SourcePermits::* kind) {
  const auto acquire_permit = [](TaskSemaphore& semaphore, EventLoop& loop,
                                 const LocalVolume& volume) static -> Task<Result<ScopeGuard>> {
    co_return co_await acquire_transfer_permit(loop, semaphore,
                                               {&volume.read_write, &volume.incoming});
  };
  TaskSemaphore& permits = context.source_permits[local.read_write.partition].*kind;
  return run_cancellable(context, local, job_id, acquire_permit(permits, context.loop, local),
                         Duration::max());
}

}  // namespace cellfs::fileserver
