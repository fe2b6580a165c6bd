// Placement of the calling thread on the process's CPUs, which are those of its main thread.
// Placement affects only speed, so failures are ignored.
#pragma once

#include <cstddef>

namespace cellfs {

// Whether the process is restricted to `cpu_count` CPUs of a machine that has more.
bool is_restricted_to_cpus(size_t cpu_count);

// `index` counts modulo the number of CPUs. Threads that the caller starts inherit the restriction.
void pin_thread(size_t index);
void unpin_thread();

// Called by an event loop, with the number of its connections that wait for a turn.
void report_backlog(size_t connection_count);

// Moves the thread to the next CPU, unless it was moved in the last 2 ms. When no CPU is idle, the
// kernel leaves a thread where it is, so one event loop would lose all the time that it uses.
// It skips a CPU whose loop has an unusual backlog, which is what balances the loops: connections
// cannot move between them.
void rotate_thread_cpu();

}  // namespace cellfs
