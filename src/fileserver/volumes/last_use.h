// When users last used a volume. Used only on the manager's loop.
#pragma once

#include "fileserver/volumes/context.h"

namespace cellfs::fileserver {

// 0 if no use is recorded.
int64_t get_last_use_time_ns(const Context& context, const LocalVolume& local);

// Stores the times with their volumes, so that a restart sets them back by at most half a day.
// Never returns.
Task<> store_last_use_times(Context& context);

}  // namespace cellfs::fileserver
