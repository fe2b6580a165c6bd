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

  // Small files need more than the share for kMinNightlyBytesPerSecond. Returns the part of
  // `cpu_time` that a thread which has dumped or checked `byte_count` in it must charge.
  Duration record_nightly_progress(int64_t byte_count, Duration cpu_time, TimePoint now) {
    const auto duration =
        std::chrono::duration_cast<Duration>(1s * (byte_count / kMinNightlyBytesPerSecond));
    nightly_due_time_ = std::clamp(nightly_due_time_ + duration, now - kMaxLead, now + kMaxLead);
    return nightly_due_time_ < now ? cpu_time / 2 : cpu_time;
  }

  // Like charge_time, for a thread that has dumped or checked `byte_count` while the event loops
  // were saturated. Cached data costs that thread little, but the loops and the log a lot.
  TimePoint charge_nightly_bytes(int64_t byte_count, TimePoint now) {
    const auto duration =
        std::chrono::duration_cast<Duration>(1s * (byte_count / kSaturatedNightlyBytesPerSecond));
    nightly_resume_time_ = std::max(nightly_resume_time_, now - kLoadTimeConstant) + duration;
    return nightly_resume_time_;
  }

 private:
  static constexpr Duration kMaxLead =
      1s;  // Of nightly work over its minimum rate, or the reverse.

  double allowed_cpu_count_;
  TimePoint resume_time_;
  TimePoint nightly_resume_time_;
  TimePoint nightly_due_time_;  // At which the minimum rate would have reached the same bytes.
};

}  // namespace cellfs::sched
