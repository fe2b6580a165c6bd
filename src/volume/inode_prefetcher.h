#pragma once

#include "base/ids.h"

namespace cellfs::volume {

class VolumeState;
struct PartitionContext;

// Starts to load what a call on an inode will need into the CPU's cache. It holds copies of all
// that the addresses depend on, so it does not wait for memory itself. For event loops, while the
// volume and its partition exist. Implemented in volume_state.cc.
class InodePrefetcher {
 public:
  explicit InodePrefetcher(VolumeState& state);

  void prefetch_inode(InodeId inode, bool is_mutation) const;

 private:
  VolumeState* state_;
  PartitionContext* context_;
  uint64_t id_;
  uint64_t serial_;
};

}  // namespace cellfs::volume
