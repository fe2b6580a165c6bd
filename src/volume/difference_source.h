#pragma once

#include <deque>

#include "volume/extent.h"
#include "volume/node_differences.h"

namespace cellfs::volume {

// Turns the nodes that differ between two snapshots into the records of a change stream. It holds
// one page of data, or the changed entries of one directory. Not thread-safe.
class DifferenceSource : public stream::RecordSource {
 public:
  DifferenceSource(const Volume& volume, SnapshotId base, NodeDifferences differences);

  Result<std::optional<pb::StreamRecord>> read_record() override;

 private:
  Result<> add_node(const NodeDifference& difference);
  void add_inode(InodeId inode, const NodePtr& node);
  void add_changed_entries();
  Result<> add_page(uint64_t page_offset, const Extents& base, const Extents& target);
  // `extents` are adjacent.
  Result<> add_data(uint64_t page_offset, const Extents& extents);
  pb::StreamRange& add_range(uint64_t offset);

  NodeDifferences differences_;
  std::deque<pb::StreamRecord> records_;
  bool is_complete_ = false;

  // The current inode, and the entries of its changed leaves.
  InodeId inode_{};
  pb::FileType inode_type_ = pb::FILE_TYPE_UNSPECIFIED;
  uint64_t file_size_ = 0;
  std::vector<Entry> base_entries_;
  std::vector<Entry> target_entries_;
};

}  // namespace cellfs::volume
