#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace cellfs::mount {

// Threads for system calls that can block until a server returns. It adds a thread whenever all are
// busy, so that a blocked call delays no other. Thread-safe. The destructor waits for all work.
// If the system refuses a thread, as at RLIMIT_NPROC, work waits for an existing one.
class ElasticThreadPool {
 public:
  static constexpr size_t kMaxThreadCount = 512;

  explicit ElasticThreadPool(std::string name);

  void post(std::move_only_function<void()> work);

 private:
  void add_thread();
  void run_worker(const std::stop_token& stop);

  const std::string name_;
  std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::deque<std::move_only_function<void()>> queue_;
  size_t running_count_ = 0;
  bool has_logged_refusal_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace cellfs::mount
