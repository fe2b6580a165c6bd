#pragma once

#include <shared_mutex>

#include "base/clock.h"

namespace cellfs::volume {

// For critical sections that are much shorter than a wake-up: spins briefly before it sleeps.
class SpinningSharedMutex {
 public:
  void lock() {
    if (!spin_until([this] { return mutex_.try_lock(); })) mutex_.lock();
  }
  void lock_shared() {
    if (!spin_until([this] { return mutex_.try_lock_shared(); })) mutex_.lock_shared();
  }
  void unlock() { mutex_.unlock(); }
  void unlock_shared() { mutex_.unlock_shared(); }

 private:
  static constexpr Duration kMaxSpinTime = 20us;

  static bool spin_until(auto try_lock) {
    if (try_lock()) return true;
    for (const TimePoint deadline = Clock::now() + kMaxSpinTime; Clock::now() < deadline;) {
      if (try_lock()) return true;
    }
    return false;
  }

  std::shared_mutex mutex_;
};

}  // namespace cellfs::volume
