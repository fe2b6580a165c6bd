#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.h"

namespace cellfs::fileserver {

// Limits the CPU time of maintenance to what users leave, with a minimum share. No I/O, and not
// thread-safe. Priorities would not do: maintenance takes locks that users' calls need.
class Pacer {
 public:
  static constexpr double kMinShare = 0.04;          // Of all CPUs.
  static constexpr double kSaturatedShare = 0.02;    // While ordinary users wait for a CPU.
  static constexpr double kTargetUtilization = 0.6;  // Above it, users' calls queue for a CPU.
  static constexpr double kIdleCallRate = 500;       // File calls per second.
  static constexpr Duration kBurst = 2ms;
  static constexpr Duration kMaxDelay = 500ms;

  explicit Pacer(size_t cpu_count) : cpu_count_(cpu_count) {}

  // `process_cpu_time` and `call_count` are the increases over `interval`.
  void observe_load(Duration interval, Duration process_cpu_time, uint64_t call_count) {
    const Duration other_time = process_cpu_time - std::min(process_cpu_time, charged_time_);
    charged_time_ = {};
    allowed_cpu_count_.reset();
    if (call_count < kIdleCallRate * to_seconds(interval)) return;
    const double other_cpu_count = to_seconds(other_time) / to_seconds(interval);
    allowed_cpu_count_ =
        std::max(kMinShare * cpu_count_, kTargetUtilization * cpu_count_ - other_cpu_count);
  }

  // Returns how long a worker must sleep after it has used `cpu_time`.
  Duration charge_work(Duration cpu_time, TimePoint now, bool is_saturated = false) {
    charged_time_ += cpu_time;
    if (!allowed_cpu_count_) return {};
    const double cpu_count = is_saturated ? kSaturatedShare * cpu_count_ : *allowed_cpu_count_;
    const auto cost = std::chrono::duration_cast<Duration>(cpu_time / cpu_count);
    paid_until_ = std::min(std::max(paid_until_, now - cpu_time - kBurst) + cost, now + kMaxDelay);
    return std::max(paid_until_ - now, Duration{});
  }

 private:
  size_t cpu_count_;
  std::optional<double> allowed_cpu_count_;  // Unlimited while users are idle.
  Duration charged_time_{};
  TimePoint paid_until_{};
};

}  // namespace cellfs::fileserver
