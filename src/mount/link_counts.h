// After an UNLINK or RENAME, the kernel decrements its link count of the removed name's file. If a
// reply had already given it the new count, it could reach 0, at which link(2) fails with ENOENT.
#pragma once

#include "mount/request.h"

namespace cellfs::mount {

// Covers a request that removes a name of `node`, which may be null. Meanwhile, replies give
// a file that had other names at least two.
class UnlinkScope {
 public:
  UnlinkScope(const Request& request, const NodePointer& node);
  UnlinkScope(const UnlinkScope&) = delete;
  ~UnlinkScope();

 private:
  NodePointer node_;  // Null unless it has other names.
  const pid_t thread_id_;
};

// Waits a limited time for the thread of an ended UnlinkScope to run. True if it had to wait.
Task<bool> await_link_decrement(Request& request, NodePointer node);

}  // namespace cellfs::mount
