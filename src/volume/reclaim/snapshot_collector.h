// Deletes snapshots, in two steps. Both run under the history mutex, and block.
#pragma once

#include "volume/change_set.h"
#include "volume/mutation_group.h"

namespace cellfs::volume {

// Moves the snapshots without a label or pin to deleted_snapshot_ids. Returns false if some
// snapshot is kept only by a pin or by a staged stream.
bool retire_snapshots(const Volume& volume, MutationGroup& commits);

// Erases, from the changes that followed one deleted snapshot, a batch of the node versions that no
// snapshot shows any more. A step must be durable before the next step of its volume.
class HistoryCollector {
 public:
  // The volume has a deleted snapshot, and retires none while this object is in use.
  explicit HistoryCollector(const Volume& volume);

  Result<> submit_step(MutationGroup& commits);
  bool is_done() const { return changes_.is_empty(); }

 private:
  struct Erasure;

  Result<std::optional<Erasure>> plan_erasure(const VersionKey& change) const;
  Result<std::optional<NodeVersion>> find_successor(NodeKey key) const;
  static Result<> apply_erasure(ChangeSet& changes, const Erasure& erasure, bool& has_skipped);

  Volume volume_;
  // The remaining snapshots on either side: 0 and the current epoch if there are none.
  Epoch previous_snapshot_ = 0;
  Epoch next_snapshot_ = 0;
  store::KeyRange changes_;
  std::shared_ptr<bool> has_skipped_ = std::make_shared<bool>();
};

}  // namespace cellfs::volume
