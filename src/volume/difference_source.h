#pragma once

#include <deque>
#include <functional>

#include "volume/extent.h"
#include "volume/node_differences.h"

namespace cellfs::volume {

// Turns nodes that differ into the records of a change stream. It holds the changed entries of one
// directory until the next inode starts. Not thread-safe.
class DifferenceEncoder {
 public:
  // Reads adjacent `extents` of the target.
  using DataReader =
      std::function<Result<>(NodeKey page, const Extents& extents, std::string& data)>;

  explicit DifferenceEncoder(DataReader read_data) : read_data_(std::move(read_data)) {}

  // In ascending order of the keys.
  Result<> add_node(const NodeDifference& difference);
  // Of the current inode, in name order. The caller then omits the nodes that hold them.
  void add_entry(Entry& entry, bool is_removed);
  // Call it after the last node.
  void finish_inode();
  // The output. The caller removes what it has used.
  std::deque<pb::StreamRecord>& get_records() { return records_; }

 private:
  void add_inode(const NodeDifference& difference);
  Result<> add_page(uint64_t page_offset, const Extents& base, const Extents& target);
  // `extents` are adjacent.
  Result<> add_data(uint64_t page_offset, const Extents& extents);
  pb::StreamRange& add_range(uint64_t offset);

  DataReader read_data_;
  std::deque<pb::StreamRecord> records_;

  // The current inode, and the entries of its changed leaves.
  InodeId inode_{};
  pb::FileType inode_type_ = pb::FILE_TYPE_UNSPECIFIED;
  bool has_new_type_ = false;
  uint64_t file_size_ = 0;
  std::vector<Entry> base_entries_;
  std::vector<Entry> target_entries_;
};

// The change stream between two snapshots. It holds one page of data, or the changed entries of one
// directory that the base has too. Not thread-safe.
class DifferenceSource : public stream::RecordSource {
 public:
  DifferenceSource(const Volume& volume, SnapshotId base, NodeDifferences differences);
  DifferenceSource(const DifferenceSource&) = delete;

  Result<std::optional<pb::StreamRecord>> read_record() override;

 private:
  Result<> encode_next_node();
  Result<> encode_next_entries();

  NodeDifferences differences_;
  DifferenceEncoder encoder_;
  // A large new directory is read in name order, because its nodes are in another.
  InodeId listed_inode_{};
  InodePtr listed_directory_;  // Until its last entry.
  std::string listed_name_;
  bool is_complete_ = false;
};

}  // namespace cellfs::volume
