#include "base/thread_priority.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <utility>

namespace cellfs {
namespace {

// By ThreadPriority.
constexpr std::array kNiceValues = {-10, -5, 5, 13};

}  // namespace

void set_thread_priority(ThreadPriority priority) {
  if (std::exchange(current_thread_priority, priority) == priority) return;
  // With the default slice, a loop waits up to 3 ms for each thread that has taken its CPU.
  set_time_slice(priority == ThreadPriority::kHigh ? 100us : 300us);
  setpriority(PRIO_PROCESS, gettid(), kNiceValues.at(std::to_underlying(priority)));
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
