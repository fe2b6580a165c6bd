#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

namespace cellfs::store {

// Who is charged for a commit. Opaque to the store.
using AccountId = uint64_t;

// Bounds the log and the index's memory while checkpoints lag. The accounts that logged most since
// the last checkpoint began are refused first. Thread-safe, without locks.
//
// `lag` is the backlog as a multiple of the one that starts a checkpoint.
class LogThrottle {
 public:
  static constexpr double kMinThrottledLag = 1.5;
  static constexpr double kMaxLag = 2.5;

  // Every read searches each uncompacted table. From 24 of them, the busiest accounts are refused.
  // The others never are, because a compaction can take minutes.
  static double compute_compaction_lag(uint64_t uncompacted_table_count) {
    return std::min(static_cast<double>(uncompacted_table_count) / 16, 0.95 * kMaxLag);
  }

  void charge_account(AccountId account, uint64_t byte_count) {
    logged_bytes_[account % kBucketCount] += byte_count;
    total_bytes_ += byte_count;
  }

  void reset_accounts() {
    for (std::atomic<uint64_t>& byte_count : logged_bytes_) byte_count = 0;
    total_bytes_ = 0;
  }

  bool is_admitted(AccountId account, double lag) const {
    if (lag < kMinThrottledLag) return true;
    const double max_share = kMaxShare * (kMaxLag - lag) / (kMaxLag - kMinThrottledLag);
    return static_cast<double>(logged_bytes_[account % kBucketCount]) <
           max_share * static_cast<double>(total_bytes_ + 1);
  }

 private:
  static constexpr double kMaxShare = 0.125;
  static constexpr size_t kBucketCount = 4093;

  std::array<std::atomic<uint64_t>, kBucketCount> logged_bytes_{};
  std::atomic<uint64_t> total_bytes_ = 0;
};

}  // namespace cellfs::store
