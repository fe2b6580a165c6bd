#pragma once

#include <cstdlib>

#include "base/daemon.h"

namespace cellfs::location {

// Ends the process without destructors. A member's state is durable at all times, so stopping and
// crashing share one recovery path.
[[noreturn]] inline void exit_process(const Result<>& result) { std::_Exit(report_exit(result)); }

inline void exit_on_error(const Result<>& result) {
  if (!result) exit_process(result);
}

}  // namespace cellfs::location
