#pragma once

#include "mount/request.h"

namespace cellfs::mount {

// The server's data, with the queued writes applied, as slices. `length` is at most kMaxIoBytes.
Task<Result<client::ReadResult>> fetch_data(Request& request, OpenState& file, uint64_t offset,
                                            size_t length);

}  // namespace cellfs::mount
