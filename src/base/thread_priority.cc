#include "base/thread_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <utility>

namespace cellfs {
namespace {

// By ThreadPriority.
constexpr std::array kNiceValues = {-10, -10, -5, 5, 13};

// A sanitizer's locks spin, and a real-time thread would keep their holder off its CPU.
constexpr bool kHasSpinLocks = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);

void set_real_time(bool is_real_time) {
  if (kHasSpinLocks) return;
  const sched_param parameters{.sched_priority = is_real_time ? 1 : 0};
  // Without privilege, a thread may not clear this flag again.
  sched_setscheduler(0, (is_real_time ? SCHED_FIFO : SCHED_OTHER) | SCHED_RESET_ON_FORK,
                     &parameters);
}

}  // namespace

void set_thread_priority(ThreadPriority priority) {
  const auto previous = std::exchange(current_thread_priority, priority);
  if (previous == priority) return;
  if (previous == ThreadPriority::kRealTime) set_real_time(false);
  // With the default slice, a loop waits up to 3 ms for each thread that has taken its CPU.
  set_time_slice(priority <= ThreadPriority::kHigh ? 100us : 300us);
  setpriority(PRIO_PROCESS, gettid(), kNiceValues.at(std::to_underlying(priority)));
  if (priority == ThreadPriority::kRealTime) set_real_time(true);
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
