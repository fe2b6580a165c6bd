// Coroutines. Nothing here is thread-safe: a coroutine and everything that resumes it run on one
// thread. There is no cancellation, so every wait needs a deadline.
//
// A Task starts when it is awaited. Reference parameters are safe only if the caller awaits the
// task in the same statement. A capturing lambda must not be a coroutine.
#pragma once

#include <algorithm>
#include <coroutine>
#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <variant>
#include <vector>

namespace cellfs {

namespace detail {

template <typename T>
struct TaskValue {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return *std::move(value); }
  std::optional<T> value;
};

template <>
struct TaskValue<void> {
  void return_void() {}
  void take_value() {}
};

struct DetachedTask {
  struct promise_type {
    DetachedTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
};

}  // namespace detail

template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct promise_type : detail::TaskValue<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(Handle handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Runs `task` until its first suspension, and lets it finish on its own.
inline detail::DetachedTask spawn_task(Task<> task) { co_await task; }

// The same, passing the result to `on_done`.
template <typename T, typename Callback>
detail::DetachedTask spawn_task(Task<T> task, Callback on_done) {
  if constexpr (std::is_void_v<T>) {
    co_await task;
    on_done();
  } else {
    on_done(co_await task);
  }
}

// Runs `loop` (an EventLoop) on the calling thread until `task` has finished.
template <typename T>
T run_to_completion(auto& loop, Task<T> task) {
  std::optional<std::conditional_t<std::is_void_v<T>, std::monostate, T>> result;
  loop.post([&] {
    spawn_task(std::move(task), [&](auto... value) {
      result.emplace(std::move(value)...);
      loop.stop();
    });
  });
  loop.run();
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

// A value that one coroutine awaits and a callback supplies. Copies share their state. The first
// set_value wins and resumes the waiter inline, which makes races and timeouts easy to write.
template <typename T = std::monostate>
class Completion {
 public:
  void set_value(T value = {}) const {
    if (state_->value) return;
    state_->value.emplace(std::move(value));
    if (auto waiter = std::exchange(state_->waiter, {})) waiter.resume();
  }
  bool is_set() const { return state_->value.has_value(); }

  bool await_ready() const { return is_set(); }
  void await_suspend(std::coroutine_handle<> waiter) const { state_->waiter = waiter; }
  T await_resume() const { return std::move(*state_->value); }

 private:
  struct State {
    std::optional<T> value;
    std::coroutine_handle<> waiter;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Starts `task` now, for a caller that awaits it later.
template <typename T>
Completion<T> start_task(Task<T> task) {
  Completion<T> completion;
  spawn_task(std::move(task), [completion](T value) { completion.set_value(std::move(value)); });
  return completion;
}

// Runs `tasks` concurrently until all have finished.
inline Task<> wait_for_all(std::vector<Task<>> tasks) {
  if (tasks.empty()) co_return;
  size_t remaining_count = tasks.size();
  const Completion<> all_done;
  for (Task<>& task : tasks) {
    spawn_task(std::move(task), [&remaining_count, all_done] {
      if (--remaining_count == 0) all_done.set_value();
    });
  }
  co_await all_done;
}

namespace detail {

inline Task<> run_indexes(size_t& next_index, size_t count,
                          const std::function<Task<>(size_t)>& make_task) {
  while (next_index < count) co_await make_task(next_index++);
}

}  // namespace detail

// Awaits make_task(0) to make_task(count - 1), at most `concurrency` at a time.
inline Task<> run_concurrently(size_t count, size_t concurrency,
                               std::function<Task<>(size_t)> make_task) {
  size_t next_index = 0;
  std::vector<Task<>> workers;
  while (workers.size() < std::min(count, concurrency)) {
    workers.push_back(detail::run_indexes(next_index, count, make_task));
  }
  co_await wait_for_all(std::move(workers));
}

// The same over consecutive batches of `items`.
template <typename T>
Task<> run_in_batches(std::span<const T> items, size_t batch_size, size_t concurrency,
                      std::function<Task<>(std::span<const T>)> make_task) {
  co_await run_concurrently(
      (items.size() + batch_size - 1) / batch_size, concurrency, [&](size_t index) {
        const auto remaining_items = items.subspan(index * batch_size);
        return make_task(remaining_items.first(std::min(batch_size, remaining_items.size())));
      });
}

}  // namespace cellfs
