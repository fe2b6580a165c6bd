#pragma once

#include <shared_mutex>

#include "store/spinning_lock.h"

namespace cellfs::volume {

// For critical sections that are much shorter than a wake-up: spins briefly before it sleeps.
class SpinningSharedMutex {
 public:
  void lock() {
    if (!store::spin_until([this] { return mutex_.try_lock(); })) mutex_.lock();
  }
  void lock_shared() {
    if (!store::spin_until([this] { return mutex_.try_lock_shared(); })) mutex_.lock_shared();
  }
  void unlock() { mutex_.unlock(); }
  void unlock_shared() { mutex_.unlock_shared(); }

 private:
  std::shared_mutex mutex_;
};

}  // namespace cellfs::volume
