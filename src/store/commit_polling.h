// Until when the process expects a serial client's next commit. A log thread that has written a
// lone commit polls until then instead of sleeping. Thread-safe.
#pragma once

#include <atomic>

#include "base/clock.h"

namespace cellfs::store {

inline std::atomic<TimePoint> commit_poll_end_time;

}  // namespace cellfs::store
