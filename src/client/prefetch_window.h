// How many bytes a client may prefetch at once from one volume. No I/O.
#pragma once

#include <algorithm>

#include "base/clock.h"
#include "base/limits.h"

namespace cellfs::client {

// A reader can need the last of those bytes first. So they must arrive within a few round trips,
// which is what they can save.
class PrefetchWindow {
 public:
  static constexpr size_t kMinBytes = 32 * kKiB;

  size_t get_bytes() const { return bytes_; }

  // Of any read.
  void record_call(TimePoint start_time, TimePoint end_time) {
    if (end_time - start_time > round_trip_ && end_time < round_trip_expiry_) return;
    round_trip_ = end_time - start_time;
    round_trip_expiry_ = end_time + kRoundTripLifetime;
  }
  // `byte_count` includes the prefetches that were in flight beside it.
  void record_prefetch(size_t byte_count, Duration duration) {
    if (duration > 3 * round_trip_ + kToleratedDelay) {
      bytes_ = std::max(std::min(bytes_, std::max(byte_count, bytes_ / 2)) / 2, kMinBytes);
    } else {
      bytes_ = std::clamp(2 * byte_count, bytes_, kMaxIoBytes);
    }
  }

 private:
  static constexpr Duration kRoundTripLifetime = 10s;
  static constexpr Duration kToleratedDelay = 15ms;

  size_t bytes_ = 256 * kKiB;
  Duration round_trip_{};
  TimePoint round_trip_expiry_;
};

}  // namespace cellfs::client
