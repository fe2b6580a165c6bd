#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <shared_mutex>
#include <vector>

#include "base/file.h"
#include "store/blob.h"
#include "store/cache.h"

namespace cellfs::store {

struct SegmentUsage {
  SegmentId id = 0;
  uint64_t size = 0;
  int64_t live_bytes = 0;
  bool is_pinned = false;

  int64_t get_garbage_bytes() const { return static_cast<int64_t>(size) - live_bytes; }
  bool is_nearly_empty() const { return live_bytes <= static_cast<int64_t>(size / 16); }
};

// The segment files of a store, with their sizes, live bytes and pins. Thread-safe.
class SegmentSet {
 public:
  explicit SegmentSet(Path directory);

  // Registers the existing files.
  Result<> load();
  // Registers a segment whose file will be created later.
  SegmentPin add_segment(SegmentId id);
  Result<> remove_segment(SegmentId id);
  // Whether the path no longer leads to the directory that `load` read, as after an unmount.
  bool is_directory_replaced() const;
  // Waits for the calls that open or remove a file, and makes the later ones fail.
  void close_directory();

  Result<File> create_file(SegmentId id) const;  // For direct, durable writes.
  Result<std::shared_ptr<const File>> open_file(SegmentId id);
  Result<std::shared_ptr<const File>> open_for_scan(SegmentId id) const;  // With readahead.
  Path get_path(SegmentId id) const;

  // Both ignore a segment that was removed.
  void add_size(SegmentId id, uint64_t byte_count);
  void add_live_bytes(SegmentId id, int64_t byte_count);

  uint64_t get_size(SegmentId id) const;            // 0 if it was removed.
  std::vector<SegmentUsage> list_segments() const;  // Ascending by ID.
  // These take no lock.
  uint64_t get_total_size() const { return total_size_; }
  int64_t get_total_live_bytes() const { return total_live_bytes_; }

 private:
  struct Segment {
    uint64_t size = 0;
    int64_t live_bytes = 0;
    SegmentPin::weak_type pin;
  };

  Result<std::shared_lock<std::shared_mutex>> lock_directory() const;

  Path directory_;
  mutable std::shared_mutex directory_mutex_;
  std::optional<File> directory_file_;  // Prevents the reuse of its inode number.
  bool is_closed_ = false;
  Cache<SegmentId, std::shared_ptr<const File>, 7> open_files_;
  mutable std::mutex mutex_;
  // Commits wait while list_segments copies it, which is fastest from an array.
  boost::container::flat_map<SegmentId, Segment> segments_;
  std::atomic<uint64_t> total_size_ = 0;
  std::atomic<int64_t> total_live_bytes_ = 0;
};

}  // namespace cellfs::store
