#pragma once

#include <boost/container/small_vector.hpp>
#include <list>

#include "volume/commit_mirror.h"
#include "volume/node_source.h"
#include "volume/partition_context.h"
#include "volume/record_key_set.h"
#include "volume/spinning_shared_mutex.h"

namespace cellfs::volume {

// What a transaction changes in memory: for later transactions at once, and for readers once it is
// durable.
struct Publication {
  struct NodeChange {
    NodeKey key;
    NodePtr before;
    NodePtr after;
  };

  boost::container::small_vector<NodeChange, 3> live_nodes;
  // Data that only snapshots still have. It is rarely read, and would displace live data.
  std::vector<store::BlobPointer> replaced_blobs;
  std::vector<NodeKey> rewritten_history;
  std::vector<std::shared_ptr<VolumeState>> removed_volumes;
  VolumeInfo info;
  bool changes_acl_paths = false;
};

// The state of one volume in memory. Thread-safe.
//
// Transactions run one at a time, and do not wait for each other's syncs. A node that they have
// changed is pending until they are durable, and meanwhile has two values: the latest for
// transactions and the durable one for readers. Any other node is in the cache or in the store.
class VolumeState : public std::enable_shared_from_this<VolumeState> {
 public:
  VolumeState(PartitionContext& context, StorageId id, const VolumeInfo& info, bool is_stored);

  PartitionContext& get_context() const { return context_; }
  store::Store& get_store() const { return *context_.store; }
  StorageId get_id() const { return id_; }
  // Charged for the commits that no user requested. Distinct from all users' accounts.
  store::AccountId get_maintenance_account() const { return id_ + (uint64_t{1} << 32); }
  VolumeInfo get_info() const;

  // Reading the durable state.
  Result<NodePtr> get_node(NodeKey key, SnapshotId snapshot, ReadMode mode);
  Result<AclPath> get_acl_path(InodeId directory, SnapshotId snapshot, ReadMode mode);
  Result<> check_view(SnapshotId snapshot) const;
  // Blocks. The first `max_count` versions of a node that die after `epoch`, oldest first.
  Result<std::vector<NodeVersion>> load_versions(NodeKey key, Epoch epoch, size_t max_count) const;
  Result<NodePtr> load_version(const VersionKey& key) const;

  // Mutations, in volume_state_mutation.cc.
  // With kBlocking, the body may read the disk on the calling thread.
  void mutate(Mutation mutation, ReadMode mode);
  sched::MirrorId get_mirror_id() const { return mirror_id_; }  // On any thread.
  // For the running transaction.
  Result<NodePtr> get_latest_node(NodeKey key, ReadMode mode);
  // Needs no read, and may return false for an inode that is newer.
  bool is_created_after(InodeId inode, SnapshotId snapshot) const {
    return snapshot < SnapshotId{latest_info_.metadata->epoch()} && inode >= first_new_inode_;
  }
  uint64_t get_foreign_version() const { return foreign_version_; }  // See Transaction.
  bool are_acl_paths_durable() const { return pending_acl_change_count_ == 0; }
  bool has_mirror() const { return mirror_ != nullptr; }
  Result<> attach_mirror(std::shared_ptr<CommitMirror> mirror);

  Result<SnapshotPin> pin_snapshot(SnapshotId snapshot) const;
  // For the running transaction, whose snapshots need not be durable.
  SnapshotPin pin_latest_snapshot(const pb::Snapshot& snapshot, bool is_new);
  // Unless the snapshot is pinned, refuses later pins and returns true.
  bool try_retire_snapshot(SnapshotId snapshot);
  bool is_pinned(SnapshotId snapshot) const;

  std::atomic<bool> needs_collection =
      true;  // May have a snapshot to delete or a stream to discard.
  std::atomic<uint64_t> staging_generation = 0;  // Fences earlier receivers.
  // Starts the cache line that every read needs, and that rarely changes.
  alignas(64) std::atomic<bool> is_removed = false;
  std::atomic<bool> has_volume_lease = false;  // As in the durable metadata.

 private:
  friend class InodePrefetcher;

  enum class Visibility { kDurable, kLatest };

  struct PendingNode {
    NodePtr durable;
    NodePtr latest;
    size_t commit_count = 0;
  };

  Result<NodePtr> resolve_node(NodeKey key, SnapshotId snapshot, ReadMode mode,
                               Visibility visibility);
  Result<NodePtr> load_node(const NodeCacheKey& key) const;
  // Null for a node that is no record, and for the audit log's chunks, which are rarely looked up.
  RecordKeySet* find_key_set(NodeKey key);
  void load_record_keys(RecordKeySet& key_set);
  void load_adjacent_inodes(InodeId inode);
  // These need mutex_.
  Result<> check_view_locked(SnapshotId snapshot) const;
  std::optional<NodePtr> find_in_memory(const NodeCacheKey& key, ReadMode mode,
                                        Visibility visibility) const;
  void add_to_cache(const NodeCacheKey& key, NodePtr node) const;
  uint32_t& get_publication_count(NodeKey key) {
    return publication_counts_[hash_value(key) % publication_counts_.size()];
  }

  std::atomic<uint64_t>& get_stamp(NodeKey key) {
    return stamps_[hash_value(key) % stamps_.size()];
  }
  void advance_stamps(const Publication& publication);

  void run_mutations(Mutation mutation, ReadMode mode, size_t max_count);
  std::optional<Mutation> take_queued_mutation();
  // Returns false, and leaves `mutation` intact, if it must run on a worker.
  bool try_mutation(Mutation& mutation, ReadMode mode);
  // In volume_state_erasure.cc. Repeats `mutation` once some hidden pages of `file` are erased.
  void wait_for_erasure(Mutation mutation, InodeId file);
  void resume_erasure_waiters(const Result<>& status);
  store::AccountId get_account(const Mutation& mutation) const;
  void complete_without_change(Mutation& mutation, Result<Commit> outcome);
  void commit_changes(Mutation& mutation, ChangeSet& changes, std::string result);
  std::string prepare_mirroring(const ChangeSet& changes);
  void submit_batch(Mutation& mutation, store::Batch batch, std::string mirrored_commit,
                    store::CommitCallback callback);
  void add_pending_nodes(const Publication& publication);
  void publish(const Publication& publication);

  PartitionContext& context_;
  const StorageId id_;
  // For ThreadNodeCache. Stamps are by hash of the key, and change only under mutex_.
  static inline std::atomic<uint64_t> last_serial_ = 0;
  const uint64_t serial_ = ++last_serial_;
  std::atomic<uint64_t> acl_stamp_ = serial_;  // For AclPathCache. Changes after `stamps_`.
  std::atomic<size_t> pending_acl_change_count_ = 0;
  alignas(64) std::array<std::atomic<uint64_t>, 32> stamps_{};

  mutable SpinningSharedMutex mutex_;
  VolumeInfo durable_info_;
  bool has_durable_staging_;  // Spares most reads a CPU cache miss on the metadata.
  boost::unordered_flat_map<NodeKey, PendingNode> pending_nodes_;
  // By hash of the key. A node that was read from the store is current if its count is unchanged.
  std::array<uint32_t, 64> publication_counts_{};
  RecordKeySet record_keys_;
  RecordKeySet audit_tail_keys_;  // Separate, so that many users do not overflow `record_keys_`.
  std::map<SnapshotId, SnapshotPin> pins_;  // A snapshot is pinned while its value has a copy.

  std::mutex queue_mutex_;
  std::list<Mutation> queued_mutations_;
  std::list<Mutation> erasure_waiters_;
  bool is_mutating_ = false;

  // Used only by the running transaction.
  VolumeInfo latest_info_;
  InodeId first_new_inode_;   // This one and all later ones are from the latest epoch.
  SessionId last_session_{};  // Of the last mutation of a user.
  uint64_t foreign_version_ = 0;
  bool is_stored_;
  EventLoop* completion_loop_ = nullptr;  // Of the last commit.
  std::shared_ptr<CommitMirror> mirror_;  // With one, "durable" means in both copies.

  std::atomic<sched::MirrorId> mirror_id_ = 0;
  std::atomic<size_t> pending_commit_count_ = 0;
};

// The durable state of a volume, or a snapshot.
class View final : public NodeSource {
 public:
  View(VolumeState& state, SnapshotId snapshot, ReadMode mode = ReadMode::kBlocking)
      : state_(state), snapshot_(snapshot), mode_(mode) {}

  Result<NodePtr> get_node(NodeKey key) override { return state_.get_node(key, snapshot_, mode_); }

 private:
  VolumeState& state_;
  SnapshotId snapshot_;
  ReadMode mode_;
};

}  // namespace cellfs::volume
