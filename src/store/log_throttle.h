#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <cstdint>

#include "base/limits.h"

namespace cellfs::store {

// Who is charged for a commit. Opaque to the store.
using AccountId = uint64_t;

// Slows the heaviest accounts while background work lags. Every account has the same allowance of
// bytes since the last checkpoint began, which shrinks with the lag but never reaches 0. So the
// backlog grows only with the logarithm of the number of accounts, and an account that has written
// less than the others is admitted. Thread-safe, without locks.
class LogThrottle {
 public:
  static constexpr double kMinThrottledLag = 1.5;
  // Leaves an allowance of 1 MiB. The lag of work that can take minutes is capped at this value.
  static constexpr double kMaxLongLag = 2.5;

  void charge_account(AccountId account, uint64_t byte_count) {
    charged_bytes_[account % kBucketCount].fetch_add(byte_count, std::memory_order_relaxed);
  }

  void reset_accounts() {
    for (std::atomic<uint64_t>& byte_count : charged_bytes_)
      byte_count.store(0, std::memory_order_relaxed);
  }

  bool is_admitted(AccountId account, double lag) const {
    if (lag < kMinThrottledLag) return true;
    return static_cast<double>(charged_bytes_[account % kBucketCount]) <
           kMaxAllowanceBytes * std::exp2(kHalvingsPerLag * (kMinThrottledLag - lag));
  }

 private:
  static constexpr double kMaxAllowanceBytes = 256 * kMiB;
  static constexpr double kHalvingsPerLag = 8;
  static constexpr size_t kBucketCount = 65'521;  // Users' IDs are consecutive, so few share one.

  std::array<std::atomic<uint64_t>, kBucketCount> charged_bytes_{};
};

}  // namespace cellfs::store
