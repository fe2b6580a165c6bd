// Writes formatted log records to standard error. Thread-safe.
#pragma once

#include <string>

#include "base/clock.h"

namespace cellfs {

// Lets the log thread write through an IoProcess. Call it before the first thread starts.
void start_log_process();

// From now on, a standard error that blocks delays a thread by at most 100 ms, and records beyond
// 1 MiB of backlog are dropped. Call it once, after the last fork whose child logs.
void start_log_thread();

// Returns false if the backlog is full.
bool write_log_record(std::string record);

// Call before exiting. Gives up when a record has waited for 5 s.
void flush_log();

// The age of the oldest unwritten record, or 0.
Duration get_log_delay();

}  // namespace cellfs
