#include "base/thread_priority.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

namespace cellfs {
namespace {

constexpr int kHighNiceValue = -10;
constexpr int kLowNiceValue = 5;
constexpr int kLowestNiceValue = 13;

}  // namespace

void set_thread_priority(ThreadPriority priority) {
  if (std::exchange(current_thread_priority, priority) == priority) return;
  const bool is_high = priority == ThreadPriority::kHigh;
  if (is_high) set_time_slice(100us);
  const int low_value = priority == ThreadPriority::kLow ? kLowNiceValue : kLowestNiceValue;
  setpriority(PRIO_PROCESS, gettid(), is_high ? kHighNiceValue : low_value);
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
