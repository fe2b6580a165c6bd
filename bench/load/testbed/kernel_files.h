// Values in the text files of /proc and /sys. Blocking.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>

#include "base/file.h"

namespace cellfs::load {

// The rest of the line after the first occurrence of `label`.
Result<std::string> read_field(const Path& path, std::string_view label);
Result<uint64_t> read_number(const Path& path, std::string_view label);

// The disk traffic of a local process and, on a host of a Network, the traffic of its link. The
// keys are those of the result. Empty if the process has exited.
std::map<std::string, uint64_t> read_traffic_counters(pid_t pid);

}  // namespace cellfs::load
