#pragma once

#include "client/state.h"

namespace cellfs::client {

// Lets the operations that miss the same cache item wait for one call, while the volume's server is
// busy. The longer calls wait, the more duplicates would otherwise queue behind each, and a
// backlog would sustain itself. At other times it does nothing, because a reply without a callback
// would only delay the others.
//
// An operation keeps it until it has stored its reply. `volume` must outlive it.
class SharedMiss {
 public:
  // `item` tells the items of one inode apart. A collision costs only time.
  SharedMiss(VolumeState& volume, InodeId inode, uint64_t item, const CallOptions& options);
  SharedMiss(const SharedMiss&) = delete;
  ~SharedMiss();

  // If true, the caller awaits the earlier miss and then looks in the cache again.
  bool is_duplicate() const { return result_ && !is_first_; }
  Task<> await_earlier_miss(ClientState& client) const;

  // No block offset has these values.
  static constexpr uint64_t kStatusItem = 1;
  static constexpr uint64_t kListingItem = 2;

 private:
  VolumeState& volume_;
  const CallOptions& options_;
  VolumeState::MissKey key_;
  std::optional<SharedResult> result_;
  bool is_first_ = false;
};

}  // namespace cellfs::client
