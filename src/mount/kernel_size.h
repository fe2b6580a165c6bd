// Bounds of the size that the kernel has for a file. No I/O.
//
// FUSE does not report whether the kernel has adopted the size in a reply. read and write do not
// use that size, but lseek, copy_file_range and mappings do, and an append starts there.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace cellfs::mount {

// The thread that a reply wakes applies it, so the kernel acts up to this much later.
inline constexpr Duration kReplyDelayMargin = 100ms;

struct KernelSize {
  // The kernel may adopt `size`.
  void record_offer(uint64_t size) {
    reduction_count += size < min;
    min = std::min(min, size);
    min_append_offset = std::min(min_append_offset, size);
    min_at_lock = std::min(min_at_lock, size);
    raise_upper_bounds(size);
  }
  // The kernel adopts `size` even if a notification overtakes the reply, as after CREATE.
  void record_forced_offer(uint64_t size, TimePoint now) {
    record_offer(size);
    forced_offer_end = now + kReplyDelayMargin;
  }
  // The same under the inode's lock, as after SETATTR and LINK.
  void record_replacement(uint64_t size, TimePoint now) {
    record_forced_offer(size, now);
    ++reduction_count;
    min = max = min_at_lock = size;
    last_write_end = 0;
    forget_former_sizes();
  }
  // The kernel extends the file to `end_offset` after the reply, under the inode's lock.
  void record_write(uint64_t end_offset, TimePoint now) {
    min = std::max(min, end_offset);
    raise_upper_bounds(end_offset);
    last_write_end = end_offset;
    last_write_time = now;
    forget_former_sizes();
  }
  // It may no longer hold that lock, but it has held it at a size of at least `end_offset`.
  void record_unlocked_write(uint64_t end_offset) {
    min_append_offset = std::max(min_append_offset, std::min(min, end_offset));
  }
  void raise_upper_bounds(uint64_t size) {
    for (uint64_t* bound : {&max, &max_append_offset, &max_after_probe})
      *bound = std::max(*bound, size);
  }
  // No write that has read an earlier size can still arrive.
  void forget_former_sizes() {
    min_append_offset = min;
    max_append_offset = max;
  }
  // A program has acquired a lock on the file.
  void record_file_lock() { min_at_lock = min; }

  // See size_probes.h.
  void start_probe(uint64_t size, TimePoint now) {
    max_after_probe = now < last_write_time + kReplyDelayMargin ? last_write_end : 0;
    record_offer(size);
  }
  void confirm_probe() { max = std::min(max, max_after_probe); }

  uint64_t min = UINT64_MAX;
  uint64_t max = 0;
  // An append reads the size under the inode's lock, and may be preempted before it sends its
  // WRITE. So these two include former sizes.
  uint64_t min_append_offset = UINT64_MAX;
  uint64_t max_append_offset = 0;
  uint64_t min_at_lock = 0;
  uint64_t reduction_count = 0;
  int pending_raise_count = 0;  // Such a notification can follow a truncation, and exceed `max`.
  TimePoint forced_offer_end;   // Until then, a reply may undo a change of the size.
  uint64_t max_after_probe = 0;
  uint64_t last_write_end = 0;
  TimePoint last_write_time;
};

}  // namespace cellfs::mount
