#pragma once

#include <functional>
#include <future>
#include <memory>
#include <string>
#include <thread>

#include "base/clock.h"
#include "base/task.h"
#include "base/thread_pool.h"

namespace cellfs::rpc {

using Callback = std::move_only_function<void()>;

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

  Task<> sleep_for(Duration duration);

  // Calls `on_readable` whenever `descriptor` is readable (level-triggered), until it is unwatched.
  void watch_descriptor(int descriptor, Callback on_readable);
  void unwatch_descriptor(int descriptor);

  struct State;
  State& get_state() { return *state_; }

 private:
  std::unique_ptr<State> state_;
};

// A one-shot timer, used on its loop's thread. Destroying it or starting it again cancels the
// pending callback. The callback may destroy the timer.
class Timer {
 public:
  explicit Timer(EventLoop& loop);
  ~Timer();

  void start_at(TimePoint time, Callback callback);
  void cancel();

 private:
  struct State;
  std::unique_ptr<State> state_;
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

}  // namespace cellfs::rpc
