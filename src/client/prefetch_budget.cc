#include "client/prefetch_budget.h"

#include <algorithm>

namespace cellfs::client {
namespace {

// From the end of one read to the start of the next, so a slow server does not make a scan of
// independent reads.
constexpr Duration kMaxScanGap = 5ms;
constexpr size_t kMinScanGapCount = 2;
constexpr size_t kBytesPerScanRead = 128 * kKiB;
constexpr size_t kMaxAvailableBytes = 2 * kMaxIoBytes;

}  // namespace

void PrefetchBudget::record_prefetch(size_t cost) {
  available_bytes_ -= std::min(available_bytes_, cost);
  unused_bytes_ = std::min(unused_bytes_ + cost, kMaxUnusedBytes + kMaxAvailableBytes);
}

bool PrefetchBudget::try_borrow(size_t cost) {
  if (unused_bytes_ + cost > kMaxUnusedBytes) return false;
  unused_bytes_ += cost;
  return true;
}

// A scan may skip three files in four.
void PrefetchBudget::record_use(size_t cost) { unused_bytes_ -= std::min(unused_bytes_, 4 * cost); }

void PrefetchBudget::record_read_start(TimePoint now, size_t cost, bool was_prefetched,
                                       bool is_congested, bool is_in_burst) {
  short_gap_count_ = now - read_end_time_ <= kMaxScanGap ? short_gap_count_ + 1 : 0;
  size_t earned_bytes = 0;
  if (was_prefetched) {
    earned_bytes = cost + cost / 2;
    record_use(cost);
  } else if (!is_congested) {
    earned_bytes = cost / 8;  // Lets a slow scan begin.
  }
  if ((short_gap_count_ >= kMinScanGapCount || is_in_burst) && unused_bytes_ < kMaxUnusedBytes &&
      !is_congested) {
    earned_bytes += kBytesPerScanRead;
  }
  available_bytes_ = std::min(available_bytes_ + earned_bytes, kMaxAvailableBytes);
}

}  // namespace cellfs::client
