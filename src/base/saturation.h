// Whether the process's event loops lack CPU time. Other threads then trade latency for it.
// Thread-safe.
#pragma once

#include "base/clock.h"

namespace cellfs {

// The state lasts for a few milliseconds after each report.
void report_saturation(TimePoint now);
bool is_process_saturated(TimePoint now);

}  // namespace cellfs
