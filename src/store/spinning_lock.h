#pragma once

#include <mutex>

#include "base/clock.h"

namespace cellfs::store {

// Repeats `try_lock` for about as long as a sleep and its wake-up take. Returns whether it
// succeeded.
bool spin_until(auto try_lock) {
  constexpr Duration kMaxSpinTime = 20us;
  if (try_lock()) return true;
  for (const TimePoint deadline = Clock::now() + kMaxSpinTime; Clock::now() < deadline;) {
    if (try_lock()) return true;
  }
  return false;
}

// For a mutex that every commit holds for much less time than a wake-up takes.
inline std::unique_lock<std::mutex> lock_spinning(std::mutex& mutex) {
  if (!spin_until([&] { return mutex.try_lock(); })) mutex.lock();
  return {mutex, std::adopt_lock};
}

}  // namespace cellfs::store
