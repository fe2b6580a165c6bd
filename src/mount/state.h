// What the request handlers of one mount share. Everything is used on the loop's thread.
#pragma once

#include <unordered_map>
#include <unordered_set>

#include "client/client.h"
#include "mount/attributes.h"
#include "mount/kernel_cache.h"
#include "mount/node_table.h"
#include "mount/open_state.h"
#include "mount/options.h"
#include "mount/page_expiries.h"
#include "mount/size_probes.h"

namespace cellfs::mount {

struct DirectoryHandle {
  client::Listing listing;
  bool prefetches_statuses = false;
  size_t prefetched_count = 0;
  bool is_fixed = false;  // rewinddir does not list the directory again.
};

struct MountState {
  MountState(rpc::EventLoop& loop, fuse_session* session, MountOptions options,
             PageExpiries& page_expiries);

  // Runs `task`. Shutdown waits for it.
  void spawn(Task<> task);
  // Reads the cell user from the token file, because the user can log in after mounting.
  void update_owners();
  // Tells the watchdog until when descriptors may read the node's pages.
  void update_page_expiry(const Node& node);

  rpc::EventLoop& loop;
  const MountOptions options;
  PageExpiries& page_expiries;
  std::unique_ptr<client::Client> client;
  OwnerMap owners;

  size_t task_count = 0;
  client::Cancellation shutdown;
  std::unordered_set<client::Cancellation*> request_cancellations;

  WriteBudget write_budget;
  std::unordered_set<OpenState*> open_states;
  NodeTable nodes;
  KernelCache kernel_cache;
  SizeProbes size_probes{*this};
  ThreadPool reply_threads{"reply", 2};

  std::weak_ptr<Node> last_lookup_directory;
  uint64_t last_handle_id = 0;
  std::unordered_map<uint64_t, FileHandle> file_handles;
  std::unordered_map<uint64_t, DirectoryHandle> directory_handles;
};

}  // namespace cellfs::mount
