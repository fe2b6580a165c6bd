// How the calling thread shares CPUs with the event loops, which keep all of them busy under
// overload. It affects only speed, so failures are ignored.
#pragma once

#include <optional>

#include "base/clock.h"

namespace cellfs {

enum class ThreadPriority {
  // Preempts a loop when it wakes. It needs CAP_SYS_NICE or RLIMIT_NICE to have its full effect.
  kHigh,
  // A pinned loop, which cannot leave a CPU that a periodic scan takes. It needs the same
  // privilege.
  kEventLoop,
  // Gets a tenth of a CPU that a loop also needs, or a quarter without that privilege. Less would
  // not do, because the thread takes locks that calls need.
  kLow,
  // For a pool whose threads would together outweigh a loop at kLow.
  kLowest,
};

// Only set_thread_priority changes it.
inline thread_local std::optional<ThreadPriority> current_thread_priority;

// Repeating a call costs nothing.
void set_thread_priority(ThreadPriority priority);

// Asks the kernel to preempt the calling thread, and the threads that it starts, after `duration`.
// A thread with a shorter slice runs sooner when it wakes, and gets no more CPU time. It needs no
// privilege. Kernels before Linux 6.12 ignore it.
void set_time_slice(Duration duration);

}  // namespace cellfs
