#pragma once

#include <algorithm>

#include "sched/parameters.h"

namespace cellfs::sched {

// How many unanswered calls one user may have on one loop. More than a slow disk serves within
// kQueueTimeout would only be refused. Not thread-safe.
class CallLimit {
 public:
  int get_call_count() const { return scaled_count_ / kCompletionsPerRefusal; }

  void record_completion() { scaled_count_ = std::min(scaled_count_ + 1, kMaxScaledCount); }
  void record_refusal() {
    scaled_count_ = std::max(scaled_count_ - kCompletionsPerRefusal,
                             kMinUserCallCount * kCompletionsPerRefusal);
  }

 private:
  static constexpr int kMaxScaledCount = kMaxUserCallCount * kCompletionsPerRefusal;

  int scaled_count_ = kMaxScaledCount;
};

}  // namespace cellfs::sched
