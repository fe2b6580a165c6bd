// Bounds of the size that the kernel has for a file. No I/O.
//
// FUSE does not report whether the kernel has adopted the size in a reply. read and write do not
// use that size, but copy_file_range and mappings end there, and an append starts there.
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
    max = std::max(max, size);
    min_append_offset = std::min(min_append_offset, size);
    min_at_lock = std::min(min_at_lock, size);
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
    min = max = min_append_offset = min_at_lock = size;
  }
  // The kernel's size is at least `size`.
  void record_extension(uint64_t size) {
    min = std::max(min, size);
    max = std::max(max, size);
  }
  // No write that has read an earlier size can still arrive.
  void forget_former_sizes() { min_append_offset = min; }
  // A program has acquired a lock on the file.
  void record_file_lock() { min_at_lock = min; }

  uint64_t min = UINT64_MAX;
  uint64_t max = 0;
  // An append reads the size under the inode's lock, and may be preempted before it sends its
  // WRITE. So this bound does not rise with `min`.
  uint64_t min_append_offset = UINT64_MAX;
  uint64_t min_at_lock = 0;
  uint64_t reduction_count = 0;
  TimePoint forced_offer_end;  // Until then, a reply may undo an extension.
};

}  // namespace cellfs::mount
