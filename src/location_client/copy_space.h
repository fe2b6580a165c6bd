// How much of a disk the copies that the cell adds by itself may take.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/limits.h"

namespace cellfs::client {

inline constexpr uint64_t kNearlyFullPercent = 90;

// Whether a further copy of `byte_count` bytes leaves enough space for the users' writes.
inline bool has_space_for_copy(uint64_t capacity_bytes, uint64_t used_bytes, uint64_t byte_count) {
  // A nearly full disk takes a copy that fits this many times below kFullPercent.
  constexpr uint64_t kFreeSpaceFactor = 20;
  constexpr uint64_t kFullPercent = 98;
  return used_bytes + kFreeSpaceFactor * byte_count < capacity_bytes / 100 * kFullPercent ||
         used_bytes + byte_count < capacity_bytes / 100 * kNearlyFullPercent;
}

// Whether users' writes are about to fail. Such a disk takes over no volume that runs elsewhere.
inline bool is_out_of_space(uint64_t capacity_bytes, uint64_t available_bytes) {
  return available_bytes < std::min<uint64_t>(capacity_bytes / 20, kGiB);
}

}  // namespace cellfs::client
