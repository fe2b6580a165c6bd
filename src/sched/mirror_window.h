#pragma once

#include <algorithm>

#include "sched/parameters.h"

namespace cellfs::sched {

// Limits the bytes of heavy users' writes that a standby's server has not confirmed, to what it
// confirms within kTargetMirrorDelay. A write cannot be refused once it has started, so the rest of
// an overload must wait before that. Not thread-safe.
class MirrorWindow {
 public:
  int64_t get_size() const { return size_; }

  // A window's worth of confirmations changes the size by half.
  void record_confirmation(int64_t byte_count, Duration latency, int64_t in_flight_bytes) {
    if (latency > kTargetMirrorDelay) {
      size_ = std::max(size_ - byte_count / 2, kMinMirrorWindowBytes);
    } else if (2 * in_flight_bytes >= size_) {
      size_ = std::min(size_ + byte_count / 2, kMaxDiskWindowBytes);
    }
  }

 private:
  int64_t size_ = kMinMirrorWindowBytes;
};

}  // namespace cellfs::sched
