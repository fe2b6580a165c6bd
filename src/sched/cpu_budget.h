#pragma once

#include <algorithm>

#include "sched/parameters.h"

namespace cellfs::sched {

// Limits the CPU time that maintenance threads together take from other threads. Priorities alone
// would not do: their effect grows with the number of threads. Not thread-safe.
class CpuBudget {
 public:
  // A small machine has the same nightly work.
  explicit CpuBudget(size_t cpu_count)
      : allowed_cpu_count_(kMaintenanceCpuShare * std::max<size_t>(cpu_count, 4)) {}

  // Returns when the thread that has used `cpu_time` may continue.
  TimePoint charge_time(Duration cpu_time, TimePoint now) {
    const auto duration = std::chrono::duration_cast<Duration>(cpu_time / allowed_cpu_count_);
    resume_time_ = std::max(resume_time_, now - cpu_time - kLoopBurst) + duration;
    return resume_time_;
  }

  // The same for a thread that has dumped or checked `byte_count` while the event loops were
  // saturated. Cached data costs that thread little, but the loops and the log a lot.
  TimePoint charge_nightly_bytes(int64_t byte_count, TimePoint now) {
    const auto duration =
        std::chrono::duration_cast<Duration>(1s * (byte_count / kSaturatedNightlyBytesPerSecond));
    nightly_resume_time_ = std::max(nightly_resume_time_, now - kLoadTimeConstant) + duration;
    return nightly_resume_time_;
  }

 private:
  double allowed_cpu_count_;
  TimePoint resume_time_;
  TimePoint nightly_resume_time_;
};

}  // namespace cellfs::sched
