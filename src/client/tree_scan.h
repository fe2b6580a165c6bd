// The progress of a program that lists a tree, and how far prefetching may run ahead of it. No I/O.
#pragma once

#include <algorithm>

#include "base/clock.h"
#include "base/ids.h"

namespace cellfs::client {

struct TreeScan {
  // In entries. Each one that a scan uses earns two. In a read-write volume, where a status
  // leaves a callback, it starts with the first.
  static constexpr int64_t kInitialCredit = 1024;
  static constexpr int64_t kMaxCredit = 8192;
  static constexpr Duration kMaxDescentDelay = 100ms;  // Less than a person needs.
  static constexpr Duration kMaxPause = 2s;

  bool is_active(TimePoint now) const {
    return start_time != TimePoint{} && now < listing_time + kMaxPause;
  }
  // A subdirectory of `parent` is about to be listed.
  void record_descent(InodeId parent, TimePoint parent_listing_time, TimePoint now,
                      int64_t initial_credit) {
    if (is_active(now) || parent != position || now > listing_time + kMaxDescentDelay) return;
    start_time = parent_listing_time;
    credit = initial_credit;
    hit_count = 0;
  }
  void record_listing(InodeId directory, TimePoint now) {
    if (!is_active(now)) start_time = {};
    position = directory;
    listing_time = now;
  }
  void record_use(size_t entry_count) {
    credit = std::min(credit + 2 * static_cast<int64_t>(entry_count), kMaxCredit);
  }

  InodeId position{};      // The directory that was listed last.
  TimePoint listing_time;  // When that began or ended.
  TimePoint start_time;    // When the scan's root was listed.
  int64_t credit = 0;
  size_t hit_count = 0;
  size_t call_count = 0;  // In flight.
};

}  // namespace cellfs::client
