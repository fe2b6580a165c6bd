#pragma once

#include <algorithm>

#include "sched/parameters.h"

namespace cellfs::sched {

// A connection's round trip without a queue. The kernel's minimum is minutes old, so after the path
// has become longer, the difference would count as a queue. Not thread-safe.
class BaseRoundTrip {
 public:
  // Returns the base for a probe that took `round_trip`. `is_unqueued`: nobody had bytes on the
  // link.
  Duration record_probe(Duration round_trip, Duration kernel_minimum, bool is_unqueued) {
    const Duration base = std::max(kernel_minimum, probed_minimum_);
    if (round_trip < base + base / 2 + kSoleUserLinkDelay) {
      long_probe_count_ = 0;
    } else if (is_unqueued) {
      long_minimum_ = long_probe_count_++ == 0 ? round_trip : std::min(long_minimum_, round_trip);
    }
    if (long_probe_count_ == kLongProbeCount) {
      probed_minimum_ = long_minimum_;
      long_probe_count_ = 0;
    }
    probed_minimum_ = std::min(probed_minimum_, round_trip);
    return std::max(kernel_minimum, probed_minimum_);
  }

 private:
  static constexpr int kLongProbeCount = 8;  // Fewer could have met one stall of the client.

  Duration probed_minimum_{0};  // Since the path became longer.
  Duration long_minimum_{0};
  int long_probe_count_ = 0;
};

}  // namespace cellfs::sched
