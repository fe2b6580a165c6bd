// A change of locks runs to its end in the background, however long an outage lasts, so the mount
// always knows which locks it holds. A request only waits for it. If the request is interrupted or
// times out, an unlock still takes effect, and a lock is undone.
//
// Locks in a release or snapshot always succeed, because nothing there can change.
#include "mount/locks.h"

#include <sys/file.h>
#include <sys/syscall.h>

#include "mount/mapped_writes.h"
#include "mount/operations.h"

namespace cellfs::mount {
namespace {

constexpr Duration kLockPollDuration = 20s;
constexpr Duration kOwnerCheckInterval = 1s;
constexpr Duration kDescriptorCheckInterval = 250ms;
constexpr Duration kReleaseGracePeriod = 100ms;
// A closed file keeps its mapping lock until a multiple of this interval, for the next open.
constexpr Duration kMappingUnlockInterval = 50ms;
// The release then waits this long for a mutation to carry it. A call of its own would delay the
// program's next change by one sync.
constexpr Duration kMaxMappingUnlockDelay = 20ms;

pb::FileLock make_range_lock(const struct flock& range, uint64_t owner) {
  pb::FileLock lock = make_lock(pb::LOCK_KIND_RANGE, pb::LOCK_MODE_UNLOCKED, owner);
  if (range.l_type == F_RDLCK) lock.set_mode(pb::LOCK_MODE_SHARED);
  if (range.l_type == F_WRLCK) lock.set_mode(pb::LOCK_MODE_EXCLUSIVE);
  lock.set_offset(range.l_start);
  lock.set_length(range.l_len);
  lock.set_process_id(range.l_pid);
  return lock;
}

bool is_conflict(const Result<>& result) {
  return !result && result.error().code == ErrorCode::kLocked;
}

Task<Result<pb::TestLock::Reply>> test_lock(OpenState& state, const pb::FileLock& lock,
                                            Duration max_wait, client::CallOptions options) {
  pb::TestLock::Request message;
  message.set_inode(std::to_underlying(state.node->inode));
  *message.mutable_lock() = lock;
  message.set_max_wait_ms(to_milliseconds(max_wait));
  options.stall_timeout = max_wait + state.mount.options.outage_timeout;
  options.deadline = Clock::now() + options.stall_timeout;
  options.extends_deadline_while_busy = true;
  return state.mount.client->read<pb::TestLock>(state.node->view, std::move(message), options);
}

Task<> run_after(std::shared_ptr<OpenState> state, std::optional<client::SharedResult> previous,
                 Task<Result<>> change, client::SharedResult result) {
  if (previous) std::ignore = co_await previous->wait(state->mount.loop, {});
  result.set_result(co_await std::move(change));
}

// Runs `change` after the file's earlier ones.
client::SharedResult queue_change(OpenState& state, Task<Result<>> change) {
  client::SharedResult result;
  state.mount.spawn(run_after(state.shared_from_this(),
                              std::exchange(state.locks.last_change, result), std::move(change),
                              result));
  return result;
}

Task<Result<>> await_change(OpenState& state, Task<Result<>> change, client::CallOptions options) {
  return state.mount.client->await_result(state.node->view, queue_change(state, std::move(change)),
                                          options);
}

// The next holder must see what was written under a lock. Failed writes do not keep the lock.
Task<Result<>> flush_before_unlock(OpenState& state, std::span<const LockChange> changes) {
  const client::CallOptions options = state.mount.get_persistent_options();
  CO_TRY(co_await prepare_unlocks(state, changes, options));
  co_return co_await state.write_back.flush_writes(UINT64_MAX, options);
}

// Returns the changes that undo it.
Task<Result<std::vector<LockChange>>> send_change(OpenState& state, LockChange change) {
  HeldLocks& held = state.locks.held;
  client::CallOptions options = state.mount.get_persistent_options();
  if (change.lock.mode() != pb::LOCK_MODE_UNLOCKED) {
    options.login_wait = client::LoginWait::kAfterExpiry;
    CO_TRY(co_await state.mount.client->set_lock(state.file, change.lock, false, options));
    co_return held.apply_change(change);
  }
  std::vector<LockChange> undo = held.apply_change(change);
  const Result<> result =
      co_await state.mount.client->set_lock(state.file, change.lock, false, options);
  // A lost lock concerns nobody any more, and a lock that the server has kept lapses.
  if (held.is_empty() || (client::Client::is_lock_lost(state.file) && state.locks.handle_loss())) {
    client::Client::forget_locks(state.file);
  }
  CO_TRY(result);
  co_return undo;
}

// Continues after an error, and returns the first one.
Task<Result<>> send_changes(OpenState& state, std::vector<LockChange> changes) {
  if (changes.empty()) co_return {};
  Result<> result = co_await flush_before_unlock(state, changes);
  for (LockChange& change : changes) {
    const auto undo = co_await send_change(state, std::move(change));
    if (result && !undo) result = std::unexpected(undo.error());
  }
  co_return result;
}

struct Acquisition {
  LockChange change;
  bool is_abandoned = false;
  std::vector<LockChange> undo;  // Empty until the lock is granted.
};

Task<Result<>> send_acquisition(OpenState& state, std::shared_ptr<Acquisition> acquisition) {
  // A shared lock may be a downgrade.
  if (acquisition->change.lock.mode() == pb::LOCK_MODE_SHARED) {
    CO_TRY(co_await flush_before_unlock(state, std::span(&acquisition->change, 1)));
  }
  if (acquisition->is_abandoned) co_return {};
  CO_TRY_ASSIGN(acquisition->undo, co_await send_change(state, acquisition->change));
  co_return {};
}

Task<Result<>> undo_acquisition(OpenState& state, std::shared_ptr<Acquisition> acquisition) {
  co_return co_await send_changes(state, std::move(acquisition->undo));
}

// Also makes the file's size and pages current.
Task<Result<>> try_lock(OpenState& state, LockChange change, client::CallOptions options) {
  const auto acquisition = std::make_shared<Acquisition>(std::move(change));
  Result<> result = co_await await_change(state, send_acquisition(state, acquisition), options);
  if (result) result = co_await track_locked_pages(state, acquisition->change.lock, options);
  if (result) {
    const auto status = co_await revalidate_pages(state.mount, state.node, options);
    co_await state.mount.inode_locks.await_barrier(state, /*own_request_count=*/1);
    // The right to lock does not imply the right to read.
    if (status || status.error().code == ErrorCode::kAccessDenied) co_return {};
    result = std::unexpected(status.error());
  }
  acquisition->is_abandoned = true;
  queue_change(state, undo_acquisition(state, acquisition));
  co_return result;
}

// An owner's own locks do not conflict with it, so one that has any does not wait for its turn.
Task<Result<>> await_turn(Request& request, OpenState& state, const LockWaiter& waiter,
                          const pb::FileLock& lock) {
  client::CallOptions options = request.get_call_options();
  while (!waiter.get_turn().has_result() &&
         !state.locks.held.has_locks(lock.kind(), lock.owner())) {
    options.deadline = Clock::now() + kOwnerCheckInterval;
    const Result<> result = co_await waiter.get_turn().wait(state.mount.loop, options);
    if (is_cancelled(options)) co_return result;
  }
  co_return {};
}

// Even without `waits`, a flock waits briefly. The kernel sends RELEASE after close has returned,
// so a conflicting lock may belong to a file that is already closed.
Task<Result<>> acquire_lock(Request& request, OpenState& state, LockChange change, bool waits) {
  if (waits) request.allow_any_interrupt();
  bool has_grace_period = change.lock.kind() == pb::LOCK_KIND_FLOCK;
  std::optional<LockWaiter> waiter;
  if (waits) waiter.emplace(state.locks.waiters, change.lock);
  while (true) {
    if (waiter) CO_TRY(co_await await_turn(request, state, *waiter, change.lock));
    const Result<> result = co_await try_lock(state, change, request.get_call_options());
    if (!is_conflict(result) || !(waits || std::exchange(has_grace_period, false)))
      co_return result;
    CO_TRY_ASSIGN(
        const auto reply,
        co_await test_lock(state, change.lock, waits ? kLockPollDuration : kReleaseGracePeriod,
                           request.get_call_options()));
    if (reply.has_conflict() && !waits) co_return result;
  }
}

// Like fsync, it reports failed writes. A read-only handle reports those of other handles once.
Task<Result<>> release_lock(Request& request, LockChange unlock) {
  FileHandle& handle = get_file_handle(request.mount, unlock.handle_id);
  OpenState& state = *handle.state;
  std::vector<LockChange> changes = {std::move(unlock)};
  CO_TRY(co_await await_change(state, send_changes(state, std::move(changes)),
                               request.get_call_options()));
  const Result<> result = state.write_back.check_failures(handle.known_failure_count);
  if (!handle.mode.is_writable) handle.known_failure_count = state.write_back.failure_count;
  co_return result ? handle.abandonment_result : result;
}

// The unlock takes effect even if its request is interrupted, so the request must not get EINTR.
Task<Result<>> handle_unlock(Request& request, LockChange unlock) {
  request.record_mutation();
  return release_lock(request, std::move(unlock));
}

Task<Result<>> send_handle_unlocks(OpenState& state, uint64_t handle_id) {
  co_return co_await send_changes(state, state.locks.held.list_unlocks(handle_id));
}

Task<Result<>> send_unlocks_of_closed_descriptors(OpenState& state, uint64_t handle_id) {
  const auto handle = state.mount.file_handles.find(handle_id);
  if (handle == state.mount.file_handles.end()) co_return {};
  std::vector<LockChange> unlocks = state.locks.held.list_unlocks(handle_id);
  std::erase_if(
      unlocks, [&, &descriptors = handle->second.locking_descriptors](const auto& unlock) {
        const auto descriptor = descriptors.find(unlock.lock.owner());
        return unlock.lock.kind() != pb::LOCK_KIND_RANGE || descriptor == descriptors.end() ||
               may_be_open(descriptor->second, state.node->attributes.st_ino);
      });
  co_return co_await send_changes(state, std::move(unlocks));
}

Task<> watch_descriptors(std::shared_ptr<OpenState> state, uint64_t handle_id) {
  MountState& mount = state->mount;
  while (true) {
    co_await client::sleep_until(mount.loop, Clock::now() + kDescriptorCheckInterval,
                                 &mount.shutdown);
    if (mount.shutdown.is_cancelled() || !mount.file_handles.contains(handle_id)) break;
    FileHandle& handle = get_file_handle(mount, handle_id);
    if (state->node->request_count == 0) {
      std::erase_if(handle.locking_descriptors, [&](const auto& entry) {
        return !state->locks.held.has_locks(pb::LOCK_KIND_RANGE, entry.first);
      });
    }
    handle.is_watched = !handle.locking_descriptors.empty();
    if (!handle.is_watched) break;
    std::ignore =
        co_await queue_change(*state, send_unlocks_of_closed_descriptors(*state, handle_id))
            .wait(mount.loop, {.cancellation = &mount.shutdown});
  }
}

// A process's fcntl locks end when it closes the file. Without FLUSH, the daemon would learn that
// only once every child has closed its copy too, so it looks in /proc.
Task<> record_locking_descriptor(Request& request, const fuse_file_info& info, pid_t process) {
  FileHandle& handle = get_file_handle(request.mount, info.fh);
  if (!handle.omits_flush) co_return;
  client::CallOptions options = request.get_call_options();
  options.deadline = Clock::now() + kOwnerCheckInterval;
  const std::optional<SystemCall> call =
      co_await request.mount.append_detector.await_system_call(request.get_caller().pid, options);
  // FUSE reports an open file description lock in the same way.
  if (!call || call->number != SYS_fcntl ||
      (call->arguments[1] != F_SETLK && call->arguments[1] != F_SETLKW)) {
    handle.locking_descriptors.erase(info.lock_owner);
    co_return;
  }
  handle.locking_descriptors[info.lock_owner] = {process, static_cast<int>(call->arguments[0])};
  if (!std::exchange(handle.is_watched, true))
    request.mount.spawn(watch_descriptors(handle.state, info.fh));
}

// After a failure, the lock lapses.
Task<> run_release(Task<Result<>> release) { std::ignore = co_await std::move(release); }

// Acquires or releases the mapping lock, as the handles need it now.
Task<Result<>> update_mapping_lock(OpenState& state) {
  const bool is_needed = state.locks.mapping_handle_count > 0;
  if (is_needed == state.locks.held.has_locks(pb::LOCK_KIND_MAPPING, kMappingOwner)) co_return {};
  const pb::LockMode mode = is_needed ? pb::LOCK_MODE_EXCLUSIVE : pb::LOCK_MODE_UNLOCKED;
  state.locks.has_mapped_writes = state.locks.is_mapping_lock_lost = false;
  if (!is_needed) state.locks.held.apply_change({make_mapping_lock(mode)});
  if (is_needed || !state.locks.held.is_empty()) {
    CO_TRY(co_await send_change(state, {make_mapping_lock(mode)}));
    co_return {};
  }
  state.mount.spawn(run_release(state.mount.client->release_locks(
      state.file, kMaxMappingUnlockDelay, state.mount.get_persistent_options())));
  co_return {};
}

void add_mapping_handle(OpenState& state) {
  // Until now no READ was recorded, and no page could be dirty. The open purges stale pages.
  if (state.locks.mapping_handle_count++ == 0) {
    state.page_versions.raise_min_version(
        std::max(state.kernel.get_stored_version(), state.kernel.get_page_version()));
  }
  client::Client::set_lock_loss_handler(state.file, [weak_state = state.weak_from_this()] {
    const auto owner = weak_state.lock();
    return owner && owner->locks.handle_loss();
  });
}

Task<Result<>> try_mapping_lock(OpenState& state, client::CallOptions options) {
  const Result<> result = co_await await_change(state, update_mapping_lock(state), options);
  if (!is_conflict(result)) co_return result;
  CO_TRY_ASSIGN(
      const auto reply,
      co_await test_lock(state, make_mapping_lock(pb::LOCK_MODE_EXCLUSIVE),
                         kReleaseGracePeriod + kMappingUnlockInterval + kMaxMappingUnlockDelay,
                         options));
  if (reply.has_conflict()) co_return result;
  co_return co_await await_change(state, update_mapping_lock(state), options);
}

}  // namespace

pb::FileLock make_mapping_lock(pb::LockMode mode) {
  return make_lock(pb::LOCK_KIND_MAPPING, mode, kMappingOwner);
}

Task<Result<bool>> acquire_mapping_lock(Request& request, OpenState& state) {
  add_mapping_handle(state);
  if (state.locks.held.has_locks(pb::LOCK_KIND_MAPPING, kMappingOwner)) co_return true;
  const Result<> result = co_await try_mapping_lock(state, request.get_call_options());
  if (result) co_return true;
  if (--state.locks.mapping_handle_count == 0) queue_change(state, update_mapping_lock(state));
  if (is_conflict(result)) co_return false;
  co_return std::unexpected(result.error());
}

Task<Result<bool>> acquire_shared_mapping_lock(Request& request, uint64_t handle_id) {
  const std::shared_ptr<OpenState> state = get_file_handle(request.mount, handle_id).state;
  const LockChange change{make_lock(pb::LOCK_KIND_MAPPING, pb::LOCK_MODE_SHARED, handle_id),
                          handle_id};
  const Result<> result = co_await try_lock(*state, change, request.get_call_options());
  if (is_conflict(result)) co_return false;
  CO_TRY(result);
  co_return true;
}

void adopt_mapping_lock(OpenState& state) {
  add_mapping_handle(state);
  state.locks.held.apply_change({make_mapping_lock(pb::LOCK_MODE_EXCLUSIVE)});
}

Task<Result<>> release_owner_locks(OpenState& state, uint64_t owner, client::CallOptions options) {
  if (!state.locks.held.has_locks(pb::LOCK_KIND_RANGE, owner)) co_return {};
  std::vector<LockChange> changes = {
      {make_lock(pb::LOCK_KIND_RANGE, pb::LOCK_MODE_UNLOCKED, owner)}};
  co_return co_await await_change(state, send_changes(state, std::move(changes)), options);
}

// The byte-range locks are open file description locks, and those of a descriptor without FLUSH.
Task<Result<>> release_handle_locks(const FileHandle& handle, uint64_t handle_id) {
  OpenState& state = *handle.state;
  if (state.locks.held.is_empty()) co_return {};
  const client::CallOptions options = state.mount.get_persistent_options();
  const Result<> result =
      co_await await_change(state, send_handle_unlocks(state, handle_id), options);
  if (!handle.uses_mapping_lock || --state.locks.mapping_handle_count > 0) co_return result;
  // The next open must not inherit a lost lock.
  if (!client::Client::is_lock_lost(state.file)) {
    co_await state.mount.loop.sleep_for(kMappingUnlockInterval -
                                        Clock::now().time_since_epoch() % kMappingUnlockInterval);
  }
  CO_TRY(co_await await_change(state, update_mapping_lock(state), options));
  co_return result;
}

Task<Result<>> handle_getlk(Request& request, fuse_file_info info, struct flock lock) {
  request.wait_if_token_expires();
  pb::TestLock::Reply reply;
  if (request.node->is_read_write()) {
    CO_TRY_ASSIGN(reply, co_await test_lock(*get_file_handle(request.mount, info.fh).state,
                                            make_range_lock(lock, info.lock_owner), 0ms,
                                            request.get_call_options()));
  }
  lock.l_type = F_UNLCK;
  if (reply.has_conflict()) {
    const pb::FileLock& conflict = reply.conflict();
    lock.l_type = conflict.mode() == pb::LOCK_MODE_SHARED ? F_RDLCK : F_WRLCK;
    lock.l_start = conflict.offset();
    lock.l_len = conflict.length();
    lock.l_pid = conflict.process_id();
  }
  co_return request.send_reply(fuse_reply_lock, &lock);
}

Task<Result<>> handle_setlk(Request& request, fuse_file_info info, struct flock lock, bool waits) {
  request.wait_if_token_expires();
  if (!request.node->is_read_write()) co_return {};
  const LockChange change{make_range_lock(lock, info.lock_owner), info.fh};
  if (lock.l_type == F_UNLCK) co_return co_await handle_unlock(request, change);
  co_await record_locking_descriptor(request, info, lock.l_pid);
  co_return co_await acquire_lock(request, *get_file_handle(request.mount, info.fh).state, change,
                                  waits);
}

Task<Result<>> handle_flock(Request& request, uint64_t handle_id, int operation) {
  request.wait_if_token_expires();
  if (!request.node->is_read_write()) co_return {};
  const LockChange unlock{make_lock(pb::LOCK_KIND_FLOCK, pb::LOCK_MODE_UNLOCKED, handle_id),
                          handle_id};
  if ((operation & LOCK_UN) != 0) co_return co_await handle_unlock(request, unlock);
  OpenState& state = *get_file_handle(request.mount, handle_id).state;
  LockChange change = unlock;
  change.lock.set_mode((operation & LOCK_EX) != 0 ? pb::LOCK_MODE_EXCLUSIVE : pb::LOCK_MODE_SHARED);
  // As on a local file system, a conversion that must wait gives up its old lock, so that two
  // holders of a shared lock cannot deadlock.
  if (operation == LOCK_EX && state.locks.held.has_locks(pb::LOCK_KIND_FLOCK, handle_id)) {
    const Result<> result = co_await try_lock(state, change, request.get_call_options());
    if (!is_conflict(result)) co_return result;
    CO_TRY(co_await release_lock(request, unlock));
  }
  co_return co_await acquire_lock(request, state, change, (operation & LOCK_NB) == 0);
}

}  // namespace cellfs::mount
