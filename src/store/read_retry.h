// Read errors can come and go, so only one that lasts counts as damage.
#pragma once

#include <thread>

#include "base/clock.h"
#include "base/file.h"
#include "base/limits.h"

namespace cellfs::store {

// The delay doubles from 1 ms, which gives nine attempts in 255 ms.
inline constexpr Duration kMaxReadRetryDelay = 128ms;

// A checksum mismatch counts as damage after this many reads from the disk.
inline constexpr int kMaxMismatchCount = 3;

// Makes the next read of a range come from the disk. The kernel evicts only whole folios.
inline void evict_cached_range(const File& file, uint64_t offset, uint64_t size) {
  constexpr uint64_t kMaxFolioBytes = 2 * kMiB;
  posix_fadvise(file.get_descriptor(), offset / kMaxFolioBytes * kMaxFolioBytes,
                size + 2 * kMaxFolioBytes, POSIX_FADV_DONTNEED);
}

// Returns the first successful Result of `read`, or its last one. Blocks.
auto retry_read(const auto& read) {
  for (Duration delay = 1ms;; delay *= 2) {
    auto result = read();
    if (result || delay > kMaxReadRetryDelay) return result;
    std::this_thread::sleep_for(delay);
  }
}

}  // namespace cellfs::store
