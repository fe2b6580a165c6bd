#include "fileserver/calls/pending_names.h"

namespace cellfs::fileserver {

PendingNames::Waiters PendingNames::add_mutation(const std::vector<ObjectKey>& keys) {
  auto waiters = std::make_shared<Waiters::element_type>();
  const std::scoped_lock lock(mutex_);
  for (const ObjectKey key : keys) mutations_[key].push_back(waiters);
  is_empty_ = mutations_.empty();
  return waiters;
}

void PendingNames::remove_mutation(const std::vector<ObjectKey>& keys, const Waiters& waiters) {
  const std::scoped_lock lock(mutex_);
  for (const ObjectKey key : keys) {
    std::erase(mutations_[key], waiters);
    if (mutations_[key].empty()) mutations_.erase(key);
  }
  is_empty_ = mutations_.empty();
}

bool PendingNames::await_names(ObjectKey key, const std::shared_ptr<Barrier>& barrier) {
  if (is_empty_) return false;
  const std::scoped_lock lock(mutex_);
  bool is_held = false;
  for (const InodeId inode : {key.inode, kWholeVolume}) {
    const auto entry = mutations_.find({key.volume, inode});
    if (entry == mutations_.end()) continue;
    for (const Waiters& waiters : entry->second) waiters->push_back(barrier);
    is_held = true;
  }
  return is_held;
}

}  // namespace cellfs::fileserver
