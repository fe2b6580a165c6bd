#pragma once

#include <set>

#include "stream/stream.h"
#include "volume/volume.h"

namespace cellfs::fileserver {

// Turns the records of a full stream into a difference from a snapshot. It omits the file data that
// the snapshot has at the same inode and offset, so that both share it. Every call blocks.
class StreamRebaser {
 public:
  // `base_inodes` are all inodes that `base` reads.
  StreamRebaser(volume::Reader base, std::set<InodeId> base_inodes, stream::RecordVisitor output)
      : base_(base), base_inodes_(std::move(base_inodes)), output_(std::move(output)) {}

  Result<> add_record(pb::StreamRecord& record);  // Any but the header.
  Result<> finish_stream();

 private:
  Result<> begin_inode(const pb::Attributes& attributes);
  Result<> add_data(const pb::StreamRange& range);
  bool has_base_data(uint64_t offset, std::string_view data);
  // Drops the base's data between the last range and `end`.
  Result<> erase_gap(uint64_t end);
  Result<> remove_inode(InodeId inode);

  volume::Reader base_;
  std::set<InodeId> base_inodes_;  // Those that the stream has not named yet.
  stream::RecordVisitor output_;

  // Of the current inode.
  InodeId inode_{};
  uint64_t retained_size_ = 0;  // The base's data below this offset stays unless it is replaced.
  uint64_t range_end_ = 0;
  uint64_t base_hole_offset_ = 0;  // The first at or after the last comparison's offset.
};

}  // namespace cellfs::fileserver
