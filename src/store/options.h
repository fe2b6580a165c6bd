#pragma once

#include <optional>

#include "base/clock.h"
#include "base/file.h"
#include "base/limits.h"

namespace cellfs::store {

struct StoreOptions {
  Path directory;  // A missing or empty directory becomes a new store.
  // The budget of all caches: file data, decoded metadata and table blocks.
  size_t cache_bytes = 4 * kGiB;
  // Below this much free disk space, only changes that add no data are accepted. Default: an eighth
  // of the disk, at most 1 GiB, which rises to 8 GiB between 1 and 8 TiB.
  std::optional<uint64_t> reserved_bytes;
  size_t segment_bytes = 64 * kMiB;
  Duration checkpoint_interval = 10s;
  Duration table_scrub_period = 6h;  // In which both copies of every table are verified.
  // How long part of the log must stay unreadable before recovery gives up its commits.
  Duration bad_sector_timeout = 30s;

  size_t get_blob_cache_bytes() const { return cache_bytes / 10 * 6; }
  size_t get_node_cache_bytes() const { return cache_bytes / 10 * 3; }
  size_t get_table_cache_bytes() const { return cache_bytes / 10; }
};

struct StoreIdentity {
  uint64_t id = 0;  // Random.
  uint64_t incarnation = 0;
  // Durable commits were lost to a damaged log. Stays set until the incarnation is raised.
  bool is_rolled_back = false;
};

struct SpaceUsage {
  uint64_t capacity_bytes = 0;   // Of the file system.
  uint64_t available_bytes = 0;  // For new data, once the cleaner has freed what it can.
  uint64_t segment_bytes = 0;
  uint64_t live_bytes = 0;  // The part of segment_bytes that is referenced.
};

}  // namespace cellfs::store
