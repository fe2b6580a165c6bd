#pragma once

#include "base/thread_pool.h"
#include "store/store.h"
#include "volume/cached_node.h"
#include "volume/fifo_mutex.h"
#include "volume/request_table.h"

namespace cellfs::volume {

struct NodeCacheKey {
  StorageId volume = 0;
  NodeKey node;
  SnapshotId snapshot = kLiveView;

  bool operator==(const NodeCacheKey&) const = default;
  friend size_t hash_value(const NodeCacheKey& key) {
    return boost::hash_value(std::tuple(key.volume, key.node.inode, key.node.node, key.snapshot));
  }
};

// The volume, then the arguments of Volume::list_changed_inodes.
using ChangeListKey = std::tuple<StorageId, SnapshotId, SnapshotId, InodeId, size_t>;

// What the volumes of a partition share. Members are destroyed before those that they use.
struct PartitionContext {
  static constexpr size_t kNodeOverheadBytes = 224;
  static constexpr size_t kChangeListBytes = 16 * kMiB;
  static constexpr size_t kWorkerCount = 16;  // They wait for disk reads.

  PartitionContext(const store::StoreOptions& options, std::unique_ptr<store::Store> opened_store)
      : node_cache(options.get_node_cache_bytes(), kNodeOverheadBytes),
        store(std::move(opened_store)) {}
  ~PartitionContext() {
    const std::lock_guard lock(closing_mutex);
    is_closing = true;
  }

  store::Cache<NodeCacheKey, CachedNode> node_cache;
  // After a release, every client of the volume asks for the same list.
  store::Cache<ChangeListKey, std::vector<InodeId>, 16> change_lists{kChangeListBytes,
                                                                     kNodeOverheadBytes};
  RequestTable requests;
  // Held from reading old versions of nodes until the changes to them are durable. Users' mutations
  // only add old versions, so they never take it.
  FifoMutex history_mutex;
  // The store completes its commits after the workers have ended, so their callbacks check this.
  std::mutex closing_mutex;
  bool is_closing = false;
  std::unique_ptr<store::Store> store;
  ThreadPool workers{"volume-worker", kWorkerCount};
};

}  // namespace cellfs::volume
