// How a mutation that needs hidden pages erased does that itself. One step is in flight at a time,
// so the steps fill neither the log nor a standby's backlog.
#include "volume/deferred_erasure.h"
#include "volume/volume_state.h"

namespace cellfs::volume {

void VolumeState::wait_for_erasure(Mutation mutation, InodeId file) {
  {
    const std::lock_guard lock(queue_mutex_);
    erasure_waiters_.push_back(std::move(mutation));
    if (erasure_waiters_.size() > 1) return;
  }
  // A failure of its commit also fails the repeated mutations, so only that of the body counts.
  const auto status = std::make_shared<Result<>>();
  Mutation step;
  step.body = [status, file](Transaction& transaction) -> Result<std::string> {
    *status = erase_hidden_pages(transaction.get_change_set(), file, kErasureStepPageCount);
    TRY(Result<>(*status));
    return {};
  };
  step.on_done = [self = shared_from_this(), status](const Result<Commit>&) {
    self->resume_erasure_waiters(*status);
  };
  try_mutation(step, ReadMode::kBlocking);
}

void VolumeState::resume_erasure_waiters(const Result<>& status) {
  std::list<Mutation> waiters;
  {
    const std::lock_guard lock(queue_mutex_);
    waiters.swap(erasure_waiters_);
  }
  if (!status) {  // The others may wait for another file.
    waiters.front().on_done(std::unexpected(status.error()));
    waiters.pop_front();
  }
  std::unique_lock lock(context_.closing_mutex);
  if (!context_.is_closing) {
    return context_.workers.post(
        [self = shared_from_this(), waiters = std::move(waiters)]() mutable {
          for (Mutation& waiter : waiters) self->mutate(std::move(waiter), ReadMode::kBlocking);
        });
  }
  lock.unlock();
  for (Mutation& waiter : waiters)
    waiter.on_done(make_error(ErrorCode::kOffline, "the partition is closing"));
}

}  // namespace cellfs::volume
