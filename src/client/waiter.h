// Waits that honor a deadline and a Cancellation.
#pragma once

#include <coroutine>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "client/types.h"
#include "runtime/event_loop.h"

namespace cellfs::client {

// Suspends one coroutine, which checks its own conditions when it resumes.
class Waiter : public std::enable_shared_from_this<Waiter> {
 public:
  struct Awaitable : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) const { waiter.handle_ = handle; }
    Waiter& waiter;
  };

  // Create it with make_shared. `cancellation` may be null.
  Waiter(EventLoop& loop, Cancellation* cancellation) : timer_(loop), cancellation_(cancellation) {}

  // Resumes at `time`, at the next wake() or at a later cancellation.
  Awaitable wait_until(TimePoint time);
  // Resumes the coroutine inline, if it is waiting.
  void wake();

 private:
  Timer timer_;
  Cancellation* cancellation_;  // Null once the waiter is registered with it.
  std::coroutine_handle<> handle_;
};

inline bool is_cancelled(const CallOptions& options) {
  return options.cancellation != nullptr && options.cancellation->is_cancelled();
}

// Ends early if `cancellation` is cancelled.
Task<> sleep_until(EventLoop& loop, TimePoint time, Cancellation* cancellation);

// The result of background work that any number of operations await. Copies share their state.
class SharedResult {
 public:
  void set_result(Result<> result) const;
  bool has_result() const { return state_->result.has_value(); }
  // Fails with kTimeout or kCancelled as `options` say. The work then continues.
  Task<Result<>> wait(EventLoop& loop, CallOptions options) const {
    return wait_for_state(state_, loop, options);
  }

 private:
  struct State {
    std::optional<Result<>> result;
    std::vector<std::weak_ptr<Waiter>> waiters;
  };

  static Task<Result<>> wait_for_state(std::shared_ptr<State> state, EventLoop& loop,
                                       CallOptions options);

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace cellfs::client
