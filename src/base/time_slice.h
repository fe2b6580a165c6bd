#pragma once

#include "base/clock.h"

namespace cellfs {

// Asks the kernel to preempt the calling thread, and the threads that it starts, after `duration`.
// A thread with a shorter slice runs sooner when it wakes, and gets no more CPU time. It needs no
// privilege. Kernels before Linux 6.12 ignore it.
void set_time_slice(Duration duration);

}  // namespace cellfs
