#include "base/time_slice.h"

#include <sys/syscall.h>
#include <unistd.h>

namespace cellfs {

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
