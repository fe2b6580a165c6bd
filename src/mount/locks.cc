// Locks in a release or snapshot always succeed, because nothing there can change.
#include "mount/locks.h"

#include <sys/file.h>

#include "mount/operations.h"

namespace cellfs::mount {
namespace {

constexpr Duration kReleaseGracePeriod = 100ms;
// Mapping locks are released at multiples of this interval, so that they share a commit. A lone
// release would delay the program's next change by one sync.
constexpr Duration kMappingUnlockInterval = 10ms;

pb::FileLock make_lock(pb::LockKind kind, pb::LockMode mode, uint64_t owner) {
  pb::FileLock lock;
  lock.set_kind(kind);
  lock.set_mode(mode);
  lock.set_owner(owner);
  return lock;
}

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
  return state.mount.client->read<pb::TestLock>(state.node->view, std::move(message), options);
}

// The kernel sends RELEASE after close has returned, so a conflicting lock may belong to a file
// that is already closed.
Task<Result<>> try_lock_with_grace(OpenState& state, pb::FileLock lock,
                                   client::CallOptions options) {
  client::Client& client = *state.mount.client;
  const Result<> result = co_await client.set_lock(state.file, lock, false, options);
  if (!is_conflict(result)) co_return result;
  CO_TRY_ASSIGN(const auto reply, co_await test_lock(state, lock, kReleaseGracePeriod, options));
  if (reply.has_conflict()) co_return result;
  co_return co_await client.set_lock(state.file, lock, false, options);
}

// The next holder must see what was written under the lock. Failed writes are reported by fsync
// and close, and do not keep the lock.
Task<Result<>> change_lock(OpenState& state, pb::FileLock lock, bool waits,
                           client::CallOptions options) {
  if (lock.mode() != pb::LOCK_MODE_EXCLUSIVE)
    CO_TRY(co_await state.flush_writes(UINT64_MAX, options));
  if (!waits && lock.kind() != pb::LOCK_KIND_RANGE) {
    co_return co_await try_lock_with_grace(state, std::move(lock), options);
  }
  co_return co_await state.mount.client->set_lock(state.file, std::move(lock), waits, options);
}

Task<Result<>> release_mapping_lock(OpenState& state) {
  // The next open must not inherit a lost lock.
  if (!client::Client::is_lock_lost(state.file)) {
    co_await state.mount.loop.sleep_for(kMappingUnlockInterval -
                                        Clock::now().time_since_epoch() % kMappingUnlockInterval);
  }
  if (state.mapping_handle_count > 0 || !std::exchange(state.has_mapping_lock, false)) co_return {};
  // Nothing suspends before this call is queued, so it precedes the next open's lock.
  co_return co_await state.mount.client->set_lock(state.file,
                                                  make_mapping_lock(pb::LOCK_MODE_UNLOCKED), false);
}

}  // namespace

pb::FileLock make_mapping_lock(pb::LockMode mode) {
  return make_lock(pb::LOCK_KIND_MAPPING, mode, 0);
}

Task<Result<bool>> acquire_mapping_lock(Request& request, OpenState& state) {
  ++state.mapping_handle_count;
  if (state.has_mapping_lock) co_return true;
  const Result<> result = co_await change_lock(state, make_mapping_lock(pb::LOCK_MODE_EXCLUSIVE),
                                               false, request.get_call_options());
  if (!result) --state.mapping_handle_count;
  if (is_conflict(result)) co_return false;
  CO_TRY(result);
  state.has_mapping_lock = true;
  co_return true;
}

Task<Result<>> release_owner_locks(OpenState& state, uint64_t owner, client::CallOptions options) {
  auto handles = state.lock_handles_by_owner.extract(owner);
  if (!handles) co_return {};
  const Result<> result = co_await change_lock(
      state, make_lock(pb::LOCK_KIND_RANGE, pb::LOCK_MODE_UNLOCKED, owner), false, options);
  // RELEASE tries again.
  if (!result) state.lock_handles_by_owner[owner].merge(handles.mapped());
  co_return result;
}

Task<Result<>> release_handle_locks(const FileHandle& handle, uint64_t handle_id) {
  OpenState& state = *handle.state;
  // These are open file description locks, and the locks of a descriptor that had no FLUSH.
  std::vector<uint64_t> owners;
  for (const auto& [owner, handle_ids] : state.lock_handles_by_owner) {
    if (handle_ids.contains(handle_id)) owners.push_back(owner);
  }
  const bool is_last_mapping = handle.uses_mapping_lock && --state.mapping_handle_count == 0;
  for (const uint64_t owner : owners) CO_TRY(co_await release_owner_locks(state, owner, {}));
  if (handle.has_used_flock) {
    CO_TRY(co_await change_lock(
        state, make_lock(pb::LOCK_KIND_FLOCK, pb::LOCK_MODE_UNLOCKED, handle_id), false, {}));
  }
  if (is_last_mapping) CO_TRY(co_await release_mapping_lock(state));
  co_return {};
}

Task<Result<>> handle_getlk(Request& request, fuse_file_info info, struct flock lock) {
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
  if (!request.node->is_read_write()) co_return {};
  if (waits) request.allow_any_interrupt();
  OpenState& state = *get_file_handle(request.mount, info.fh).state;
  CO_TRY(co_await change_lock(state, make_range_lock(lock, info.lock_owner), waits,
                              request.get_call_options()));
  if (lock.l_type != F_UNLCK) state.lock_handles_by_owner[info.lock_owner].insert(info.fh);
  co_return {};
}

Task<Result<>> handle_flock(Request& request, uint64_t handle_id, int operation) {
  if (!request.node->is_read_write()) co_return {};
  FileHandle& handle = get_file_handle(request.mount, handle_id);
  const pb::FileLock unlock = make_lock(pb::LOCK_KIND_FLOCK, pb::LOCK_MODE_UNLOCKED, handle_id);
  pb::FileLock lock = unlock;
  if ((operation & LOCK_SH) != 0) lock.set_mode(pb::LOCK_MODE_SHARED);
  if ((operation & LOCK_EX) != 0) lock.set_mode(pb::LOCK_MODE_EXCLUSIVE);
  const bool waits = (operation & (LOCK_NB | LOCK_UN)) == 0;
  const client::CallOptions options = request.get_call_options();
  // As on a local file system, a conversion that must wait gives up its old lock, so that two
  // holders of a shared lock cannot deadlock.
  if (std::exchange(handle.has_used_flock, true) && operation == LOCK_EX) {
    const Result<> result =
        co_await request.client.set_lock(handle.state->file, lock, false, options);
    if (!is_conflict(result)) co_return result;
    CO_TRY(co_await change_lock(*handle.state, unlock, false, options));
  }
  if (waits) request.allow_any_interrupt();
  co_return co_await change_lock(*handle.state, lock, waits, options);
}

}  // namespace cellfs::mount
