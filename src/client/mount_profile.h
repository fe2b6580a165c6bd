// The options that determine which calls a mount sends, and with which flags. The caching clients
// of cellfs-load use them too, so an option that servers can observe belongs here.
#pragma once

#include "client/client.h"

namespace cellfs::client {

inline ClientOptions apply_mount_profile(ClientOptions options, CacheObserver& observer) {
  options.waits_for_offline_volumes = true;
  options.prefetches = true;
  options.observer = &observer;
  return options;
}

// For a read whose result enters the kernel's page cache.
inline CallOptions apply_page_read_profile(CallOptions options) {
  options.requires_callback = true;
  return options;
}

}  // namespace cellfs::client
