// The file to which a supervised program appends its log. Blocking.
#pragma once

#include <string>
#include <vector>

#include "base/file.h"

namespace cellfs::supervisor {

// The last `line_count` lines, from within the last 1 MiB of PATH.1 followed by PATH.
Result<std::vector<std::string>> read_last_lines(const Path& path, size_t line_count);

// Once the log exceeds 64 MiB, moves its contents to PATH.1. The writer keeps its descriptor.
[[nodiscard]] Result<> rotate_log(const Path& path);

}  // namespace cellfs::supervisor
