// Bounds of the size that the kernel has for a file. No I/O.
//
// FUSE does not report whether the kernel has adopted the size in a reply. read and write do not
// use that size, but copy_file_range and mappings end there, and an append starts there.
#pragma once

#include <algorithm>
#include <cstdint>

namespace cellfs::mount {

struct KernelSize {
  // The kernel may adopt `size`.
  void record_offer(uint64_t size) {
    reduction_count += size < min;
    min = std::min(min, size);
    max = std::max(max, size);
    min_append_offset = std::min(min_append_offset, size);
    min_at_lock = std::min(min_at_lock, size);
  }
  // The kernel adopts `size` under the inode's lock.
  void record_replacement(uint64_t size) {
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
};

}  // namespace cellfs::mount
