// What a disk cache records besides data: its cell, and the releases that it has shown.
// See docs/internals/formats/client-cache.md.
#pragma once

#include <map>
#include <optional>

#include "base/file.h"
#include "base/thread_pool.h"
#include "client/types.h"

namespace cellfs::client {

// Records are written in the background, so a failed disk keeps no release from being shown. A
// process that crashes, or cannot write one, thus leaves a gap in them. It counts that gap in
// advance, and takes the count back when it ends with all its records durable.
//
// Used on one thread. Only the constructor, count_gap and the destructor block.
class CacheRecords {
 public:
  // `authority_pem` identified the cell before databases had IDs.
  CacheRecords(Path directory, std::string_view authority_pem);
  ~CacheRecords();

  // Call it once, before any release is shown.
  Result<> count_gap();

  // Later calls concern the cell with this LocationCache::get_database_id.
  void select_cell(uint64_t database_id);
  uint64_t get_cell_seed() const { return cell_seed_; }

  // The highest recorded release of the view's volume and incarnation, or 0.
  uint64_t get_minimum_release(const View& view) const;
  void raise_minimum_release(const View& view);
  // Whether an earlier process may have shown a higher release of `volume` than is recorded.
  bool has_gap(VolumeId volume) const;
  // The recorded release is now at least as high as any that was shown.
  void close_gap(VolumeId volume);

 private:
  uint64_t make_key(const View& view) const;
  Path get_path(uint64_t key, uint64_t value, std::string_view extension) const;
  Path get_gap_path(uint64_t gap_count) const { return get_path(0, gap_count, ".gaps"); }
  Path get_spare_path(int index) const { return get_path(index, 0, ".reserve"); }
  Result<> create_record(const Path& path, const Path& replaced_path) const;

  const Path directory_;
  const uint64_t authority_seed_;
  uint64_t cell_seed_ = authority_seed_;
  std::optional<std::pair<uint64_t, uint64_t>> first_cell_;  // Its database ID and seed.
  std::map<uint64_t, uint64_t> minimum_releases_;
  uint64_t gap_count_ = 0;                 // Of the earlier processes.
  bool is_complete_ = false;               // No record of this process has failed. Used on writer_.
  ThreadPool writer_{"cache-records", 1};  // Last, so that its work ends first.
};

}  // namespace cellfs::client
