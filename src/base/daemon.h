// Process set-up that every server shares.
#pragma once

#include <csignal>

#include "base/result.h"

namespace cellfs {

// Call before starting any thread. Blocks SIGTERM and SIGINT for wait_for_stop_signal, ignores
// SIGPIPE, makes new files private and raises the descriptor limit.
void prepare_daemon();

// Raises the soft descriptor limit to the hard limit, and returns it.
size_t raise_descriptor_limit();

sigset_t get_stop_signals();
// By default, glibc returns freed 1 MiB buffers to the kernel, and every chunk faults them in
// again.
void retain_freed_buffers();

void wait_for_stop_signal();

// Logs a failure, and returns the exit status for main.
int report_exit(const Result<>& result);

}  // namespace cellfs
