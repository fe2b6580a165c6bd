#pragma once

#include <vector>

#include "volume/acl_path.h"

namespace cellfs::volume {

class VolumeState;

struct LookupResult {
  InodePtr directory;
  InodePtr child;  // Null if the name does not exist.
};

struct Listing {
  InodePtr directory;
  std::vector<Entry> entries;
  bool is_complete = false;
};

// Reads the durable state of a volume, or one of its snapshots. A cheap value that any thread may
// use while the Volume exists. Each call is atomic; two calls may see different versions.
//
// A missing inode or snapshot is kStale. Damaged data is kIo, and damaged metadata kCorrupt.
class Reader {
 public:
  Reader(VolumeState& state, ReadMode mode, SnapshotId snapshot)
      : state_(&state), mode_(mode), snapshot_(snapshot) {}

  Result<InodePtr> get_inode(InodeId inode) const;
  Result<AclPath> get_acl_path(InodeId directory) const;
  Result<LookupResult> lookup(InodeId directory, std::string_view name) const;
  Result<Listing> list_directory(InodeId directory, std::string_view after_name,
                                 size_t max_entry_count) const;
  // Replaces `data`, which is short only at the end of the file. `length` is at most kMaxIoBytes.
  Result<InodePtr> read_file(InodeId inode, uint64_t offset, size_t length,
                             std::string& data) const;
  // SEEK_DATA or SEEK_HOLE. Returns nothing where lseek fails with ENXIO.
  Result<std::optional<uint64_t>> seek_file(InodeId inode, uint64_t offset, bool seeks_hole,
                                            bool counts_reserved_as_data = false) const;
  // Empty if there is no such record.
  Result<std::string> get_record(RecordTable table, uint64_t id) const;

 private:
  VolumeState* state_;
  ReadMode mode_;
  SnapshotId snapshot_;
};

}  // namespace cellfs::volume
