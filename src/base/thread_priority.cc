#include "base/thread_priority.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>
#include <utility>

#include "base/cpu_affinity.h"
#include "base/saturation.h"

namespace cellfs {
namespace {

constexpr int kHighNiceValue = -10;
constexpr int kLowNiceValue = 5;
constexpr Duration kYieldInterval = 500us;
// A yield that takes longer has let another thread run.
constexpr Duration kUncontendedYieldDuration = 50us;
constexpr Duration kDeferralDuration = 5ms;
constexpr Duration kDeferralBurst = 3s;

void sleep_within_budget(TimePoint now) {
  thread_local TimePoint paid_time;
  if (paid_time > now + kDeferralBurst) return;
  paid_time = std::max(paid_time, now) + 2 * kDeferralDuration;
  std::this_thread::sleep_for(kDeferralDuration);
}

}  // namespace

void set_thread_priority(ThreadPriority priority) {
  if (std::exchange(current_thread_priority, priority) == priority) return;
  const bool is_high = priority == ThreadPriority::kHigh;
  if (is_high) set_time_slice(100us);
  setpriority(PRIO_PROCESS, gettid(), is_high ? kHighNiceValue : kLowNiceValue);
}

void yield_if_low_priority() {
  if (!current_thread_priority || current_thread_priority == ThreadPriority::kHigh) return;
  thread_local TimePoint next_yield_time;
  const TimePoint start_time = Clock::now();
  if (start_time < next_yield_time) return;
  if (current_thread_priority == ThreadPriority::kDeferrable && is_process_saturated(start_time))
    sleep_within_budget(start_time);
  std::this_thread::yield();
  if (Clock::now() - start_time > kUncontendedYieldDuration) rotate_thread_cpu();
  next_yield_time = Clock::now() + kYieldInterval;
}

void set_time_slice(Duration duration) {
  // struct sched_attr, which glibc 2.36 does not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.runtime_ns = duration.count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace cellfs
