// How many bytes of small files a client may fetch before they are read. No I/O.
#pragma once

#include "base/clock.h"
#include "base/limits.h"

namespace cellfs::client {

// Reads earn the bytes. A scan, whose reads follow each other without a pause, earns enough for
// full batches at once. Any other reader keeps its prefetches only by using two thirds of them.
// journal/prefetch-budget.md has the measurements.
class PrefetchBudget {
 public:
  // After this many unused bytes, a scan earns no more than other readers.
  static constexpr size_t kMaxUnusedBytes = 32 * kMiB;

  // The bytes of a file in a reply, its status included.
  static size_t compute_cost(uint64_t file_size) { return file_size + 100; }

  size_t get_available_bytes() const { return available_bytes_; }
  void record_prefetch(size_t cost);
  // For a prefetch that no read has earned. It only counts against kMaxUnusedBytes.
  bool try_borrow(size_t cost);
  void record_use(size_t cost);

  // The first read of a small file begins. While its server `is_congested`, only a hit earns bytes.
  // A read that `is_in_burst` counts as part of a scan.
  void record_read_start(TimePoint now, size_t cost, bool was_prefetched, bool is_congested,
                         bool is_in_burst = false);
  void record_read_end(TimePoint now) { read_end_time_ = now; }

 private:
  size_t available_bytes_ = 0;
  size_t unused_bytes_ = 0;
  size_t short_gap_count_ = 0;  // Consecutive.
  TimePoint read_end_time_;
};

}  // namespace cellfs::client
