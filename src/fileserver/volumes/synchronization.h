// Synchronization between the coroutines of one loop.
#pragma once

#include <list>
#include <utility>
#include <vector>

#include "runtime/event_loop.h"

namespace cellfs::fileserver {

// Runs a function when its last copy is destroyed.
using ScopeGuard = std::shared_ptr<void>;

ScopeGuard make_scope_guard(auto on_exit) {
  return {nullptr, [on_exit](void*) { on_exit(); }};
}

// Wakes one coroutine, if it is waiting. The waiter checks its condition before it waits.
class Signal {
 public:
  void notify() { Completion<>(wake_).set_value(); }

  Task<> wait_for(EventLoop& loop, Duration timeout) {
    const Completion<> wake = wake_ = {};
    Timer timer(loop);
    timer.start_at(Clock::now() + timeout, [wake] { Completion<>(wake).set_value(); });
    co_await wake;
  }

 private:
  Completion<> wake_;
};

// Wakes all waiting coroutines, in a later turn of the loop. Each checks its condition again.
class Condition {
 public:
  void notify_all(EventLoop& loop) {
    if (waiters_.empty()) return;
    loop.defer([waiters = std::exchange(waiters_, {})] {
      for (const Completion<>& waiter : waiters) waiter.set_value();
    });
  }

  Task<> wait_until(EventLoop& loop, TimePoint deadline = TimePoint::max()) {
    const Completion<> wake;
    if (waiters_.size() == waiters_.capacity())
      std::erase_if(waiters_, [](const Completion<>& waiter) { return waiter.is_set(); });
    waiters_.push_back(wake);
    Timer timer(loop);
    if (deadline != TimePoint::max())
      timer.start_at(deadline, [wake] { Completion<>(wake).set_value(); });
    co_await wake;
  }

 private:
  std::vector<Completion<>> waiters_;
};

// Grants its permits in FIFO order.
class TaskSemaphore {
 public:
  explicit TaskSemaphore(size_t permit_count) : free_count_(permit_count) {}

  Task<ScopeGuard> acquire_permit(EventLoop& loop) {
    if (free_count_ > 0) {
      --free_count_;
    } else {
      const Completion<> granted = waiters_.emplace_back();
      co_await granted;
    }
    co_return make_scope_guard([this, &loop] { release_permit(loop); });
  }

  bool is_exhausted() const { return free_count_ == 0; }

 private:
  void release_permit(EventLoop& loop) {
    if (waiters_.empty()) {
      ++free_count_;
      return;
    }
    loop.defer([granted = waiters_.front()] { granted.set_value(); });
    waiters_.pop_front();
  }

  size_t free_count_;
  std::list<Completion<>> waiters_;
};

}  // namespace cellfs::fileserver
