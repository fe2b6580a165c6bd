// The inodes whose new names are committed, while some client may still resolve those names as
// before. That client would miss a later change to such an inode, so the change is not acknowledged
// before the name is. Thread-safe.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "fileserver/calls/callback_table.h"

namespace cellfs::fileserver {

class PendingNames {
 public:
  // The barriers that wait for one mutation.
  using Waiters = std::shared_ptr<std::vector<std::shared_ptr<Barrier>>>;

  // `keys` are pending until remove_mutation. kWholeVolume stands for a moved directory's contents.
  Waiters add_mutation(const std::vector<ObjectKey>& keys);
  // The barriers are released with the last copy of `waiters`.
  void remove_mutation(const std::vector<ObjectKey>& keys, const Waiters& waiters);
  // Holds `barrier` for the mutations that are pending on `key` now. Returns whether there are any.
  bool await_names(ObjectKey key, const std::shared_ptr<Barrier>& barrier);

 private:
  std::mutex mutex_;
  std::map<ObjectKey, std::vector<Waiters>> mutations_;
  std::atomic<bool> is_empty_ = true;
};

}  // namespace cellfs::fileserver
