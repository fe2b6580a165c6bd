// Placement of the calling thread on the process's CPUs, which are those of its main thread.
// Placement affects only speed, so failures are ignored.
#pragma once

#include <cstddef>

#include "base/clock.h"

namespace cellfs {

// `index` counts modulo the number of CPUs. Threads that the caller starts inherit the restriction.
void pin_thread(size_t index);
void unpin_thread();

// Called by a pinned event loop with the time since which it has had work, or TimePoint::max().
void report_busy_period(TimePoint start_time);

// Moves an unpinned thread away from a loop that has been busy for much longer than another. The
// kernel does not when no CPU stays idle, and connections cannot move between loops.
void leave_busy_cpu(TimePoint now);

}  // namespace cellfs
