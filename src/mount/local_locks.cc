#include "mount/local_locks.h"

#include "auth/acl.h"

namespace cellfs::mount {
namespace {

// Bounds the transfer, and leaves the limit on a file's locks to the server.
constexpr size_t kMaxLocalLockCount = 256;

// The server would check the rights of each lock. The status is normally cached.
Task<bool> may_keep_delegation(OpenState& state, const pb::FileLock& lock,
                               client::CallOptions options) {
  if (client::Client::is_lock_lost(state.file) ||
      state.locks.held.count_locks() >= kMaxLocalLockCount) {
    co_return false;
  }
  if (lock.mode() == pb::LOCK_MODE_UNLOCKED) co_return true;
  options.requires_callback = state.needs_callback();
  const auto status =
      co_await state.mount.client->get_status(state.node->view, state.node->inode, options);
  co_return status && (status->rights & auth::kWriteRight) != 0;
}

// The result of another request's page fault is no error here.
Task<Result<>> await_transfer(OpenState& state, client::CallOptions options) {
  while (state.lease.get_state().is_delegated() && !state.lease.get_state().grants_locks()) {
    const client::SharedResult change = state.lease.get_next_change();
    const Result<> result = co_await state.lease.await_change(options);
    if (!change.has_result()) CO_TRY(result);
  }
  co_return {};
}

}  // namespace

Task<Result<bool>> is_changed_locally(OpenState& state, const pb::FileLock& lock,
                                      client::CallOptions options) {
  if (lock.kind() == pb::LOCK_KIND_MAPPING) co_return false;
  if (state.lease.get_state().grants_locks() && !co_await may_keep_delegation(state, lock, options))
    state.lease.surrender();
  CO_TRY(co_await await_transfer(state, options));
  co_return state.lease.get_state().is_delegated();
}

// Beside a mapping lock, another machine's open must fail without waiting for a recall.
bool request_delegation(OpenState& state, const pb::FileLock& lock) {
  const HeldLocks& held = state.locks.held;
  return lock.kind() != pb::LOCK_KIND_MAPPING &&
         !held.has_locks(pb::LOCK_KIND_MAPPING, kMappingOwner) &&
         held.count_locks() < kMaxLocalLockCount / 2 && state.lease.request_delegation();
}

Task<Result<std::optional<pb::TestLock::Reply>>> test_local_lock(OpenState& state,
                                                                 const pb::FileLock& lock,
                                                                 Duration max_wait,
                                                                 client::CallOptions options) {
  if (lock.kind() != pb::LOCK_KIND_RANGE && lock.kind() != pb::LOCK_KIND_FLOCK)
    co_return std::nullopt;
  const TimePoint wait_end = Clock::now() + max_wait;
  while (true) {
    CO_TRY(co_await await_transfer(state, options));
    if (!state.lease.get_state().is_delegated()) co_return std::nullopt;
    pb::TestLock::Reply reply;
    if (const auto conflict = state.locks.held.find_conflict(lock))
      *reply.mutable_conflict() = *conflict;
    if (!reply.has_conflict() || Clock::now() >= wait_end) co_return reply;
    const Result<> result = co_await state.lease.get_next_change().wait(
        state.mount.loop, {.deadline = wait_end, .cancellation = options.cancellation});
    if (is_cancelled(options)) CO_TRY(result);
  }
}

// A lock whose unlock is in progress stays, because writes to other files may still name its token.
std::vector<pb::FileLock> list_lock_transfer(const LockState& locks) {
  HeldLocks held = locks.held;
  for (const LockChange& change : locks.unlock_undo) held.apply_change(change);
  std::vector<pb::FileLock> changes;
  for (pb::FileLock lock : locks.locks_at_delegation) {
    lock.set_mode(pb::LOCK_MODE_UNLOCKED);
    changes.push_back(std::move(lock));
  }
  std::ranges::move(held.list_program_locks(), std::back_inserter(changes));
  return changes;
}

}  // namespace cellfs::mount
