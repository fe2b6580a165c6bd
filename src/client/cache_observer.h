// How a cache above the client, such as the kernel's, stays coherent.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "base/task.h"
#include "client/types.h"

namespace cellfs::client {

struct ReleaseSwitch {
  View old_view;
  View new_view;
  // Ascending. Empty optional: unknown, so any inode may have changed.
  std::optional<std::vector<InodeId>> changed_inodes;
};

inline bool may_have_changed(const std::optional<std::vector<InodeId>>& changed_inodes,
                             InodeId inode) {
  return !changed_inodes || std::ranges::binary_search(*changed_inodes, inode);
}

// Called on the client's thread. Several tasks can run at once, and may use the client.
class CacheObserver {
 public:
  virtual ~CacheObserver() = default;

  // The client's own cache is already updated, and it confirms to the server when the task ends.
  // It is always for one read-write volume. Inode 0 covers all its inodes: after a server
  // restart, a move, a restore, a change of rights or a mutation with an unknown outcome.
  virtual Task<> invalidate(pb::Invalidation invalidation) = 0;
  // The same, but the task may call `confirm` once only ".." is outdated. The server then delays
  // only the moves of directories until the task ends.
  virtual Task<> invalidate_with_deferral(pb::Invalidation invalidation,
                                          std::function<void()> /*confirm*/) {
    return invalidate(std::move(invalidation));
  }

  // While this task runs, the client serves the old release, with a past cache_expiry for the
  // changed inodes and their entries. The task ends when no earlier result for them is cached.
  // `change` stays valid until then.
  virtual Task<> prepare_release_switch(const ReleaseSwitch& change) = 0;
  // Called as the client switches, before any result from the new release.
  virtual void commit_release_switch(const ReleaseSwitch& change) = 0;
};

}  // namespace cellfs::client
