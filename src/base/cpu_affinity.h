// Placement of threads on the process's CPUs, which are those of its main thread.
// Placement affects only speed, so failures are ignored.
#pragma once

#include <sys/types.h>

#include <cstddef>

#include "base/clock.h"

namespace cellfs {

// The number of event loops that keep their CPUs when those are divided. A quarter is left for the
// logs and background work, which need about that much of a busy server.
constexpr size_t compute_loop_count(size_t cpu_count) { return cpu_count - cpu_count / 4; }

// `index` counts modulo the number of CPUs. Threads that the caller starts inherit the restriction.
void pin_thread(size_t index);
void unpin_thread();
// Lets any thread of the process use the CPUs from `first_index` on.
void confine_thread(pid_t thread_id, size_t first_index);

// While `is_divided`, threads are confined, so leave_busy_cpu does nothing.
void set_cpu_division(bool is_divided);

// Called by a pinned event loop with the time since which it has had work, or TimePoint::max().
void report_busy_period(TimePoint start_time);

// Moves an unpinned thread away from a loop that has been busy for much longer than another. The
// kernel does not when no CPU stays idle.
void leave_busy_cpu(TimePoint now);

}  // namespace cellfs
