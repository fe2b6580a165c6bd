#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>

namespace cellfs::volume {

// For locks that are held across disk I/O. With std::mutex, a thread that locks in a loop would
// starve the others.
class FifoMutex {
 public:
  void lock() {
    std::unique_lock lock(mutex_);
    const uint64_t ticket = next_ticket_++;
    has_unlocked_.wait(lock, [&] { return owning_ticket_ == ticket; });
  }

  void unlock() {
    const std::lock_guard lock(mutex_);
    ++owning_ticket_;
    has_unlocked_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_unlocked_;
  uint64_t next_ticket_ = 0;
  uint64_t owning_ticket_ = 0;
};

}  // namespace cellfs::volume
