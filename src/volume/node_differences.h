#pragma once

#include <set>

#include "store/cursor.h"
#include "volume/extent.h"
#include "volume/volume_state.h"

namespace cellfs::volume {

struct NodeDifference {
  NodeKey key;
  NodePtr base;  // Null: the node does not exist in that snapshot.
  NodePtr target;
};

// Iterates over the nodes that differ between two snapshots, in key order, at a cost proportional
// to their number. Without a base, those are all nodes of the target. Pins both snapshots.
class NodeDifferences {
 public:
  // `base` 0 is the empty volume. Does not block.
  static Result<NodeDifferences> open(const Volume& volume, SnapshotId base, SnapshotId target,
                                      InodeId first_inode = {});

  // For a caller that will read all new data with `policy`.
  void enable_prefetching(store::CachePolicy policy) { prefetch_policy_ = policy; }
  // For snapshots from before a loss of metadata, whose change keys are incomplete. Compares all
  // nodes, and treats the inodes that a snapshot has only in part as absent from it.
  void enable_salvage() { is_salvage_ = true; }
  // With a base and at least `min_count` changed nodes, returns only every `stride`-th.
  void enable_sampling(size_t min_count, size_t stride) {
    min_sampled_count_ = min_count;
    sample_stride_ = stride;
  }
  bool is_sampled() const { return is_sampled_; }  // After the first read_next.
  // Blocks. Returns nothing at the end.
  Result<std::optional<NodeDifference>> read_next();

  // Blocks. Replaces `data` by that of adjacent extents of a page of the target. kIo is damage.
  Result<> read_extents(NodeKey page, Extents extents, store::CachePolicy policy,
                        std::string& data) const;

  // Blocks. The entries of a directory of the target, in name order.
  Result<std::vector<Entry>> list_entries(const InodePtr& directory, std::string_view after_name,
                                          size_t max_count) const;

  const pb::Snapshot& get_target() const { return *target_; }

 private:
  NodeDifferences(const Volume& volume, SnapshotPin base, SnapshotPin target, InodeId first_inode);

  Result<> read_ahead();
  Result<std::optional<NodeDifference>> read_next_node();
  Result<std::optional<NodeDifference>> read_next_change();
  Result<> load_changed_keys();
  Result<> load_changes(std::span<NodeDifference> changes) const;
  Result<std::vector<NodeKey>> compare_all_nodes();
  bool is_visible(const NodeVersion& version, const SnapshotPin& snapshot) const;

  Volume volume_;
  SnapshotPin base_;
  SnapshotPin target_;
  InodeId first_inode_;
  store::Cursor node_cursor_;
  std::optional<std::vector<NodeKey>> changed_keys_;  // Descending.
  std::vector<NodeDifference> loaded_changes_;        // Descending. They precede changed_keys_.
  size_t load_count_ = 16;  // It doubles, because some callers need only the first nodes.
  size_t min_sampled_count_ = SIZE_MAX;
  size_t sample_stride_ = 1;
  bool is_sampled_ = false;
  bool is_salvage_ = false;
  std::set<std::pair<Epoch, InodeId>> omitted_inodes_;  // With the ID of their snapshot.
  std::optional<store::CachePolicy> prefetch_policy_;
  std::vector<NodeDifference> next_differences_;  // Descending.
};

}  // namespace cellfs::volume
