// File data, metadata and minimum releases on the local disk.
// See docs/internals/formats/client-cache.md.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/file.h"
#include "client/cache_records.h"
#include "client/types.h"
#include "runtime/event_loop.h"

namespace cellfs::client {

// A block is named by its volume, incarnation, inode, data_version and offset, so it is never
// invalidated: a current status says which blocks are current. A failing, full or damaged disk
// causes only misses. Used on its loop's thread, which never waits for the disk.
class DiskCache {
 public:
  virtual ~DiskCache() = default;

  virtual CacheRecords& get_records() = 0;
  // Blocks that are not public can be read only with the token of their login, or a renewal of it.
  // Call it with every token that is adopted. `user` is that of the token.
  virtual void set_login(int32_t user, std::string_view token) = 0;

  // Whether the block that contains `offset` is probably stored.
  virtual bool has_block(const View& view, const pb::Attributes& file, uint64_t offset) const = 0;
  // The stored blocks at the start of the range. `offset` is a multiple of kBlockBytes.
  virtual Task<std::string> load_data(View view, pb::Attributes file, uint64_t offset,
                                      size_t length) = 0;
  // Stores the whole blocks in `data` in the background, unless the disk is too far behind.
  // `buffer` is null, or equals `data` and saves a copy of it.
  virtual void store_data(const View& view, const pb::FileStatus& file, uint64_t offset,
                          std::string_view data, SharedBuffer buffer) = 0;

  // Values of up to about kBlockBytes, by the view's volume, kind and incarnation and by `name`.
  // They are always private. After a crash, a replaced value can return. A load is a miss
  // once `options` end it.
  virtual bool has_metadata(const View& view, std::string_view name) const = 0;
  virtual Task<std::optional<std::string>> load_metadata(View view, std::string name,
                                                         CallOptions options) = 0;
  virtual void store_metadata(const View& view, std::string_view name, std::string_view value) = 0;
};

// Creates `directory` with mode 0700 if it is missing. kLocked if another process uses it. See
// CacheRecords for `authority_pem`.
Result<std::shared_ptr<DiskCache>> open_disk_cache(EventLoop& loop, const Path& directory,
                                                   uint64_t max_bytes,
                                                   std::string_view authority_pem);

// Deletes the oldest segments of the caches in `root` that no process uses, until they take at most
// `max_bytes` together. Keeps minimum releases, and all of `excluded_directory`. Blocks.
void prune_unused_caches(const Path& root, const Path& excluded_directory, uint64_t max_bytes);

}  // namespace cellfs::client
