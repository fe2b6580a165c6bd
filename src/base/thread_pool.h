#pragma once

#include <functional>
#include <memory>
#include <string>

namespace cellfs {

// Names the calling thread for debuggers and profilers. The kernel keeps 15 bytes.
void set_thread_name(const std::string& name);

// The number of CPUs that this process may run on.
size_t get_cpu_count();

// Threads for blocking work, in FIFO order. Thread-safe. The queue has no bound, so callers bound
// what they submit. The destructor waits for all submitted work.
class ThreadPool {
 public:
  ThreadPool(const std::string& name, size_t thread_count);
  ~ThreadPool();

  void post(std::move_only_function<void()> work);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace cellfs
