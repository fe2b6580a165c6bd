// Read errors can come and go, so only one that lasts counts as damage.
#pragma once

#include <thread>

#include "base/clock.h"

namespace cellfs::store {

// The delay doubles from 1 ms, which gives nine attempts in 255 ms.
inline constexpr Duration kMaxReadRetryDelay = 128ms;

// Returns the first successful Result of `read`, or its last one. Blocks.
auto retry_read(const auto& read) {
  for (Duration delay = 1ms;; delay *= 2) {
    auto result = read();
    if (result || delay > kMaxReadRetryDelay) return result;
    std::this_thread::sleep_for(delay);
  }
}

}  // namespace cellfs::store
