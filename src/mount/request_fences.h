// Waits until the daemon has read the requests that the kernel has queued so far.
//
// The kernel answers FUSE_NOTIFY_RETRIEVE with a message at the end of its request queue. That
// needs no path to the mount, and no lock.
#pragma once

#include <cstdint>
#include <map>

#include "client/waiter.h"
#include "mount/node_table.h"

struct fuse_buf;

namespace cellfs::mount {

// Used on the loop's thread.
class RequestFences {
 public:
  // Sets `done` once the handlers of those requests have started, or the connection has ended.
  void start_fence(int device, NodeId file, const client::SharedResult& done);
  // False if `message` is an ordinary request.
  bool handle_message(const fuse_buf& message);
  // Call it when the connection has ended.
  void finish_all_fences();

 private:
  uint64_t last_id_ = 0;
  std::map<uint64_t, client::SharedResult> results_by_id_;
};

}  // namespace cellfs::mount
