// The changes that a process makes while it has an exclusive fcntl lock on another file.
//
// SQLite locks its database or its index, and then writes, truncates and removes other files. Such
// a *dependent* change names the tokens of the locks in its volume. So the server refuses it once
// another client has taken one of them.
#pragma once

#include "base/required_locks.h"
#include "mount/request.h"
#include "mount/write_behind.h"

namespace cellfs::mount {

// Call it before a write of the process with `lock_owner` enters the queue of `file`.
void record_write_dependencies(OpenState& file, uint64_t lock_owner);
// Call it once `locked_file` has no exclusive lock in its HeldLocks, before the server learns that.
Task<> end_write_dependencies(OpenState& locked_file);
// Waits until the queued writes to `files` are durable or have failed.
Task<> drain_files(const std::vector<std::weak_ptr<OpenState>>& files);

// Those of the caller's process. Only a WRITE names its lock owner.
std::map<uint64_t, uint64_t> list_required_lock_tokens(const Request& request,
                                                       const client::View& view);

// For any change but a write. It fails with kLockLost if the caller has lost such a lock.
template <typename Method>
Task<Result<typename Method::Reply>> mutate_under_locks(Request& request, client::View view,
                                                        typename Method::Request message) {
  CO_TRY(co_await await_earlier_writes(request.mount, view.volume, /*written_file=*/nullptr,
                                       request.get_call_options()));
  while (true) {
    const auto lock_tokens = list_required_lock_tokens(request, view);
    *message.mutable_header()->mutable_required_lock_tokens() = {lock_tokens.begin(),
                                                                 lock_tokens.end()};
    auto reply =
        co_await request.client.mutate_in_place<Method>(view, message, request.get_call_options());
    if (reply || reply.error().detail != kRequiredLockDetail) co_return reply;
    // Otherwise another thread has unlocked a file meanwhile.
    if (list_required_lock_tokens(request, view) == lock_tokens)
      co_return make_error(ErrorCode::kLockLost, "{}", reply.error().message);
  }
}

}  // namespace cellfs::mount
