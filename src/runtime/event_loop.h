#pragma once

#include <boost/intrusive/set_hook.hpp>
#include <functional>
#include <future>
#include <memory>
#include <string>
#include <thread>

#include "base/clock.h"
#include "base/task.h"
#include "base/thread_pool.h"

namespace cellfs {

using Callback = std::move_only_function<void()>;

// Receives the epoll events of one descriptor.
class Watcher {
 public:
  virtual ~Watcher() = default;
  virtual void handle_events(uint32_t events) = 0;
};

// Runs callbacks, timers and socket events on one thread. Only post and stop are thread-safe.
// The loop must outlive everything that was created on it. A callback must not block.
class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  // Runs on the calling thread until stop. It can be run again afterwards.
  void run();
  void stop();
  void post(Callback callback);
  // A cheaper post for the loop's own thread. `callback` runs after the events that are ready now,
  // so it can batch their output. If it defers another callback, the loop polls in between.
  void defer(Callback callback);
  // Like defer, but such callbacks get about half of a busy loop, so I/O goes on in a burst.
  void defer_expensive(Callback callback);

  // After any event, polls for `duration` before sleeping, which trades CPU for wake-up latency.
  void set_busy_poll(Duration duration);
  // Polls until `time` at least, because an event is expected by then.
  void poll_until(TimePoint time);

  Task<> sleep_for(Duration duration);

  // Calls `on_readable` whenever `descriptor` is readable (level-triggered), until it is unwatched.
  void watch_descriptor(int descriptor, Callback on_readable);
  // `events` is an epoll event mask.
  void watch_descriptor(int descriptor, uint32_t events, Watcher& watcher);
  // Call it before closing `descriptor`. The descriptor's own callback may call it.
  void unwatch_descriptor(int descriptor);

 private:
  friend class Timer;
  struct State;

  std::unique_ptr<State> state_;
};

// A one-shot timer, used on its loop's thread. Destroying it or starting it again cancels the
// pending callback. The callback may destroy the timer.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  void start_at(TimePoint time, Callback callback);
  void cancel();
  // TimePoint::max() if no callback is pending.
  TimePoint get_expiry_time() const { return hook_.is_linked() ? time_ : TimePoint::max(); }

 private:
  friend struct EventLoop::State;
  using Hook =
      boost::intrusive::set_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  EventLoop& loop_;
  TimePoint time_;
  Callback callback_;
  Hook hook_;
};

// An event loop on its own thread. The destructor stops and joins it.
class LoopThread {
 public:
  explicit LoopThread(const std::string& name);
  ~LoopThread();

  EventLoop& get_loop() { return loop_; }

 private:
  EventLoop loop_;
  std::jthread thread_;
};

// Runs `task` on `loop`, which another thread is running, and blocks until it has finished.
template <typename T>
T run_blocking(EventLoop& loop, Task<T> task) {
  std::promise<T> promise;
  std::future<T> future = promise.get_future();
  loop.post([task = std::move(task), promise = std::move(promise)]() mutable {
    spawn_task(std::move(task), [promise = std::move(promise)](auto... value) mutable {
      promise.set_value(std::move(value)...);
    });
  });
  return future.get();
}

// Runs the blocking `work` on `pool`, and resumes on `loop` with its result.
template <typename Work, typename T = std::invoke_result_t<Work>>
Task<T> run_on_pool(EventLoop& loop, ThreadPool& pool, Work work) {
  const Completion<T> completion;
  pool.post([&loop, &work, completion] {
    loop.post([completion, value = work()]() mutable { completion.set_value(std::move(value)); });
  });
  co_return co_await completion;
}

}  // namespace cellfs
