// The file to which a supervised program appends its log. Its disk may hang, so other threads
// access it.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/file.h"

namespace cellfs::supervisor {

using LinesCallback = std::move_only_function<void(Result<std::vector<std::string>>)>;

// Reads the last `line_count` lines, from within the last 1 MiB of PATH.1 followed by PATH.
// `on_lines` runs on any thread. Waits up to 100 ms, so that a healthy disk answers first.
void start_log_read(Path path, size_t line_count, LinesCallback on_lines);

// Once the log exceeds 64 MiB, moves its contents to PATH.1. The writer keeps its descriptor.
void start_log_rotation(Path path);

}  // namespace cellfs::supervisor
