#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "base/clock.h"
#include "base/thread_pool.h"

namespace cellfs {

// Returns false if a stop was requested.
inline bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

// Alternates a pause of `interval` and `work` until the thread is destroyed.
inline std::jthread start_periodic_thread(std::string name, Duration interval,
                                          std::function<void(const std::stop_token&)> work) {
  return std::jthread([name = std::move(name), interval,
                       work = std::move(work)](const std::stop_token& stop_token) {
    set_thread_name(name);
    while (sleep_unless_stopped(stop_token, interval)) work(stop_token);
  });
}

}  // namespace cellfs
