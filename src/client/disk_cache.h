// File data and minimum releases on the local disk. See docs/formats/client-cache.md.
#pragma once

#include <memory>
#include <string_view>

#include "base/file.h"
#include "rpc/event_loop.h"

namespace cellfs::client {

class DiskCache;

// Creates `directory` with mode 0700 if it is missing. `cell_identity` tells cells apart, also
// those of the same name: pass the certificate authority's PEM text. kLocked if another process
// uses the directory.
Result<std::shared_ptr<DiskCache>> open_disk_cache(rpc::EventLoop& loop, const Path& directory,
                                                   uint64_t max_bytes,
                                                   std::string_view cell_identity);

}  // namespace cellfs::client
