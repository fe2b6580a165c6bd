// Takes the kernel's lock of an open file's inode, which every write takes before it reads the
// size.
//
// A revoked size makes sendfile wait, but an append would take its descriptor's position from it.
// So the lock is held until the size is current again. FUSE has no call for that. Instead a thread
// calls removexattr, which holds the lock until the daemon replies. See journal/inode-lock.md.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/file.h"
#include "client/waiter.h"
#include "mount/elastic_thread_pool.h"
#include "mount/node_table.h"
#include "mount/thread_state.h"

namespace cellfs::mount {

struct MountState;

// Blocks until the file's size is current. It closes the calling thread's descriptors for good,
// because they would keep the FUSE connection, and so this call, alive after SIGKILL.
void hold_inode_lock(const Path& mount_directory, NodeId node);

// A member of OpenState.
struct InodeLockState {
  // The daemon's threads in hold_inode_lock. Without descriptors, they cannot wake the loop.
  struct Holders {
    std::atomic<int> count = 0;
    std::atomic<pid_t> newest_thread = 0;  // 0 until it runs.
  };

  bool is_path_cached = false;
  std::shared_ptr<Holders> holders;
  std::map<BlockedThreads::Wait, int> yield_counts;
  std::optional<client::SharedResult> restoration;  // Of the size, while that is in progress.
  bool has_restoration_failed = false;
  bool has_timed_out = false;  // The last holder ended because of the mount's outage timeout.
  std::optional<client::SharedResult> barrier;
};

// Used on the loop's thread.
class InodeLocks {
 public:
  explicit InodeLocks(MountState& mount) : mount_(mount) {}

  // Makes the kernel cache the file's path, which the watchdog cannot look up in a frozen daemon.
  void cache_path(OpenState& file);
  // Starts to block writes until the size is current. Does nothing for a file without appends.
  void block_appends(OpenState& file);
  // For a request that holds the lock and has waited for the server: appends may be queued behind
  // it, and ahead of the daemon's thread. A cached WRITE must not await it.
  Task<> restore_size(OpenState& file, client::CallOptions options);

  // Takes and releases the lock, to end the file's former sizes. See EndOffsets.
  void start_barrier(OpenState& file);
  // Also ends if the node has more than `own_request_count` requests, because one of them may hold
  // the lock and wait for the caller.
  Task<> await_barrier(OpenState& file, int own_request_count);

  // Ends once the lock's current holder has released it. The caller's request must not hold it.
  Task<Result<>> await_release(const OpenState& file, client::CallOptions options);

  // Call it for each REMOVEXATTR. It ends at once unless the caller is hold_inode_lock.
  Task<> handle_request(NodePointer node, std::string name, client::Cancellation* cancellation);

 private:
  void pass_through_lock(NodeId node, const char* name, const client::SharedResult& done);
  void start_holder(OpenState& file);
  void start_restoration(OpenState& file);
  Task<> run_restoration(std::shared_ptr<OpenState> file);
  Task<> hold_lock(OpenState& file, client::Cancellation* cancellation);
  bool should_yield(OpenState& file, TimePoint min_scan_time);
  void start_scan();

  MountState& mount_;
  BlockedThreads blocked_threads_;
  std::vector<BlockedThreads::Wait>
      lasting_waits_;    // The closing waits in both of the last two scans.
  TimePoint scan_time_;  // When the scan for blocked_threads_ started.
  TimePoint next_scan_time_;
  TimePoint fast_scan_end_time_;
  ElasticThreadPool threads_{"inode-locks"};
  ElasticThreadPool holder_threads_{"hold-inode"};
};

}  // namespace cellfs::mount
