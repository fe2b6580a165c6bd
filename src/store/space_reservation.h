#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

namespace cellfs::store {

// Disk space that other writers cannot take until this object is destroyed. It may outlive its
// store. Not thread-safe.
class SpaceReservation {
 public:
  SpaceReservation() = default;
  SpaceReservation(SpaceReservation&& other) noexcept
      : total_(std::move(other.total_)), byte_count_(std::exchange(other.byte_count_, 0)) {}
  ~SpaceReservation() {
    if (byte_count_ > 0) *total_ -= byte_count_;
  }

  // Moves up to `byte_count` bytes to the result.
  SpaceReservation take_bytes(uint64_t byte_count) {
    SpaceReservation part;
    part.total_ = total_;
    part.byte_count_ = std::min(byte_count, byte_count_);
    byte_count_ -= part.byte_count_;
    return part;
  }

 private:
  friend class DiskSpace;
  using Total = std::shared_ptr<std::atomic<uint64_t>>;  // Of all reservations on a disk.

  Total total_;
  uint64_t byte_count_ = 0;
};

}  // namespace cellfs::store
