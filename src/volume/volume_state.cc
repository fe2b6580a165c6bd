#include "volume/volume_state.h"

#include "store/cursor.h"
#include "volume/inode_prefetcher.h"
#include "volume/thread_node_cache.h"

namespace cellfs::volume {
namespace {

ThreadNodeCache& get_thread_node_cache() {
  thread_local ThreadNodeCache cache;
  return cache;
}

AclPathCache& get_acl_path_cache() {
  thread_local AclPathCache cache;
  return cache;
}

}  // namespace

VolumeState::VolumeState(PartitionContext& context, StorageId id, const VolumeInfo& info,
                         bool is_stored)
    : context_(context),
      id_(id),
      durable_info_(info),
      has_durable_staging_(info.metadata->has_staging()),
      record_keys_(!info.metadata->has_used_records()),
      audit_tail_keys_(!info.metadata->has_used_records()),
      latest_info_(info),
      first_new_inode_{info.usage.next_inode},
      is_stored_(is_stored) {
  has_volume_lease = info.metadata->has_volume_lease();
  for (const pb::Snapshot& snapshot : info.metadata->snapshots())
    pin_latest_snapshot(snapshot, /*is_new=*/true);
}

VolumeInfo VolumeState::get_info() const {
  const std::shared_lock lock(mutex_);
  return durable_info_;
}

Result<> VolumeState::check_view(SnapshotId snapshot) const {
  const std::shared_lock lock(mutex_);
  return check_view_locked(snapshot);
}

Result<> VolumeState::check_view_locked(SnapshotId snapshot) const {
  const pb::VolumeMetadata& metadata = *durable_info_.metadata;
  if (is_removed)
    return make_error(ErrorCode::kNoSuchVolume, "volume {} was removed", metadata.volume().id());
  if (snapshot != kLiveView && find_snapshot(metadata, snapshot) == nullptr) {
    return make_error(ErrorCode::kStale, "volume {} has no snapshot {}", metadata.volume().id(),
                      std::to_underlying(snapshot));
  }
  return {};
}

InodePrefetcher::InodePrefetcher(VolumeState& state)
    : state_(&state), context_(&state.context_), id_(state.id_), serial_(state.serial_) {}

void InodePrefetcher::prefetch_inode(InodeId inode, bool is_mutation) const {
  const NodeKey key = NodeKey::for_inode(inode);
  context_->node_cache.prefetch({id_, key});
  if (is_mutation) return prefetch_object(state_);
  get_thread_node_cache().prefetch_node({serial_, key, kLiveView});
  prefetch_object(&state_->is_removed);
  prefetch_object(&state_->get_stamp(key));
  prefetch_object(&state_->mutex_);
  prefetch_object(&state_->pending_nodes_);
}

Result<NodePtr> VolumeState::get_node(NodeKey key, SnapshotId snapshot, ReadMode mode) {
  if (mode == ReadMode::kBlocking || is_removed)
    return resolve_node(key, snapshot, mode, Visibility::kDurable);
  ThreadNodeCache& cache = get_thread_node_cache();
  const ThreadNodeCache::Key cache_key{serial_, key, snapshot, get_stamp(key)};
  if (NodePtr node = cache.find_node(cache_key)) return node;
  context_.node_cache.prefetch({id_, key});
  TRY_ASSIGN(NodePtr node, resolve_node(key, snapshot, mode, Visibility::kDurable));
  if (node) cache.offer_node(cache_key, node);
  return node;
}

Result<AclPath> VolumeState::get_acl_path(InodeId directory, SnapshotId snapshot, ReadMode mode) {
  View view(*this, snapshot, mode);
  if (mode == ReadMode::kBlocking || is_removed) return load_acl_path(view, directory);
  return get_acl_path_cache().get_path({acl_stamp_, snapshot, directory}, view);
}

Result<NodePtr> VolumeState::get_latest_node(NodeKey key, ReadMode mode) {
  return resolve_node(key, kLiveView, mode, Visibility::kLatest);
}

Result<NodePtr> VolumeState::resolve_node(NodeKey key, SnapshotId snapshot, ReadMode mode,
                                          Visibility visibility) {
  // What this call has read from the store, in case the cache evicts it at once.
  std::optional<NodePtr> live_node;
  std::optional<NodePtr> old_node;
  RecordKeySet* const key_set = find_key_set(key);
  std::shared_lock lock(mutex_);
  while (true) {
    TRY(check_view_locked(snapshot));
    const pb::VolumeMetadata& metadata = *durable_info_.metadata;
    if (snapshot == kLiveView && visibility == Visibility::kDurable && has_durable_staging_ &&
        !key.is_record()) {
      snapshot = SnapshotId{metadata.staging().base_snapshot_id()};
      if (snapshot == kLiveView) return nullptr;
    }

    if (key_set != nullptr && !key_set->may_contain(key) && !pending_nodes_.contains(key))
      return nullptr;

    NodeCacheKey cache_key{id_, key};
    if (!live_node) live_node = find_in_memory(cache_key, mode, visibility);
    if (live_node) {
      if (snapshot == kLiveView ||
          (*live_node && SnapshotId{(*live_node)->birth_epoch()} <= snapshot)) {
        return *std::move(live_node);
      }
      cache_key.snapshot = snapshot;
      if (!old_node) old_node = find_in_memory(cache_key, mode, visibility);
      if (old_node) return *std::move(old_node);
    }

    if (mode == ReadMode::kMemoryOnly) return store::make_would_block_error();
    const uint32_t publication_count = get_publication_count(key);
    const bool needs_record_keys = key_set != nullptr && !key_set->is_complete();
    lock.unlock();
    if (needs_record_keys) load_record_keys(*key_set);
    TRY_ASSIGN(NodePtr node, load_node(cache_key));
    if (node && snapshot == kLiveView && visibility == Visibility::kDurable &&
        key == NodeKey::for_inode(key.inode) && context_.node_cache.is_half_empty(cache_key))
      load_adjacent_inodes(key.inode);
    lock.lock();
    // The store has a commit slightly before it is published.
    const bool may_be_unpublished = !live_node && pending_nodes_.contains(key);
    if (may_be_unpublished || get_publication_count(key) != publication_count) continue;
    add_to_cache(cache_key, node);
    (live_node ? old_node : live_node) = std::move(node);
  }
}

std::optional<NodePtr> VolumeState::find_in_memory(const NodeCacheKey& key, ReadMode mode,
                                                   Visibility visibility) const {
  if (key.snapshot == kLiveView && !pending_nodes_.empty()) {
    if (const auto entry = pending_nodes_.find(key.node); entry != pending_nodes_.end()) {
      return visibility == Visibility::kLatest ? entry->second.latest : entry->second.durable;
    }
  }
  std::optional<CachedNode> cached = context_.node_cache.find(key, [&](const CachedNode& node) {
    node.prefetch_parts();
    if (mode == ReadMode::kMemoryOnly)
      get_acl_path_cache().prefetch_path({acl_stamp_, key.snapshot, node.get_parent()});
  });
  if (!cached) return std::nullopt;
  return std::move(*cached).get_node();
}

void VolumeState::add_to_cache(const NodeCacheKey& key, NodePtr node) const {
  const size_t size = node ? estimate_memory(*node) : 0;
  context_.node_cache.insert(key, CachedNode(std::move(node)), size);
}

Result<NodePtr> VolumeState::load_node(const NodeCacheKey& key) const {
  if (key.snapshot == kLiveView) return load_version({key.node});
  const Epoch epoch = std::to_underlying(key.snapshot);
  TRY_ASSIGN(const std::vector<NodeVersion> versions, load_versions(key.node, epoch, 1));
  if (versions.empty() || versions.front().node->birth_epoch() > epoch) return nullptr;
  return versions.front().node;
}

// After a start, each of them would otherwise cost two thread switches, although they share a block
// of the tables. Errors are left to their own lookups.
void VolumeState::load_adjacent_inodes(InodeId inode) {
  constexpr uint64_t kInodeCount = 32;
  const auto make_bound = [&](uint64_t group) {
    return make_node_key(id_, {NodeKey::for_inode(InodeId{group * kInodeCount}), 0});
  };
  const uint64_t group = std::to_underlying(inode) / kInodeCount;
  store::KeyRange range{make_bound(group), make_bound(group + 1)};
  std::shared_lock lock(mutex_);
  const auto previous_counts = publication_counts_;
  lock.unlock();
  const auto entries = get_store().get_index().scan(range, 2 * kInodeCount);
  if (!entries) return;
  for (const store::KeyValue& entry : *entries) {
    const auto [key, death_epoch] = parse_node_key(entry.key);
    if (death_epoch != kLiveEpoch) continue;
    Result<NodePtr> node = parse_node(entry.value);
    const size_t index = hash_value(key) % previous_counts.size();
    lock.lock();
    if (node && !pending_nodes_.contains(key) &&
        publication_counts_[index] == previous_counts[index])
      add_to_cache({id_, key}, *std::move(node));
    lock.unlock();
  }
}

RecordKeySet* VolumeState::find_key_set(NodeKey key) {
  if (!key.is_record() || key.get_table() > RecordTable::kAuditTails) return nullptr;
  return key.get_table() == RecordTable::kAuditTails ? &audit_tail_keys_ : &record_keys_;
}

// After a failure the set stays incomplete, and each lookup reports its own error.
void VolumeState::load_record_keys(RecordKeySet& key_set) {
  std::unique_lock lock(mutex_);
  const std::optional<uint64_t> token = key_set.start_scan();
  if (!token) return;
  lock.unlock();
  store::Cursor cursor(
      get_store().get_index(),
      &key_set == &record_keys_
          ? make_record_range(id_, {}, RecordTable::kAuditTails)
          : make_record_range(id_, RecordTable::kAuditTails, RecordTable::kAuditChunks));
  std::vector<NodeKey> keys;
  while (keys.size() <= RecordKeySet::kMaxKeyCount) {
    const auto entry = cursor.read_next();
    if (!entry) return;
    if (*entry == nullptr) break;
    keys.push_back(parse_node_key((*entry)->key).node);
  }
  lock.lock();
  key_set.finish_scan(*token, keys);
}

Result<NodePtr> VolumeState::load_version(const VersionKey& key) const {
  TRY_ASSIGN(const auto value, get_store().get_index().get(make_node_key(id_, key)));
  return value ? parse_node(*value) : nullptr;
}

Result<std::vector<NodeVersion>> VolumeState::load_versions(NodeKey key, Epoch epoch,
                                                            size_t max_count) const {
  store::Cursor cursor(get_store().get_index(), make_version_range(id_, key, epoch), max_count);
  std::vector<NodeVersion> versions;
  while (versions.size() < max_count) {
    TRY_ASSIGN(const store::KeyValue* entry, cursor.read_next());
    if (entry == nullptr) break;
    TRY_ASSIGN(NodePtr node, parse_node(entry->value));
    versions.push_back({parse_node_key(entry->key), std::move(node)});
  }
  return versions;
}

Result<SnapshotPin> VolumeState::pin_snapshot(SnapshotId snapshot) const {
  const std::shared_lock lock(mutex_);
  TRY(check_view_locked(snapshot));
  const auto entry = pins_.find(snapshot);
  if (entry != pins_.end()) return entry->second;
  return make_error(ErrorCode::kStale, "snapshot {} was deleted", std::to_underlying(snapshot));
}

SnapshotPin VolumeState::pin_latest_snapshot(const pb::Snapshot& snapshot, bool is_new) {
  const std::unique_lock lock(mutex_);
  SnapshotPin& pin = pins_[SnapshotId{snapshot.id()}];
  if (is_new || !pin) {
    auto copy = std::make_shared<pb::Snapshot>(snapshot);
    copy->clear_labels();
    pin = std::move(copy);
  }
  return pin;
}

bool VolumeState::try_retire_snapshot(SnapshotId snapshot) {
  const std::unique_lock lock(mutex_);
  if (pins_[snapshot].use_count() > 1) return false;
  pins_.erase(snapshot);
  return true;
}

bool VolumeState::is_pinned(SnapshotId snapshot) const {
  const std::shared_lock lock(mutex_);
  const auto entry = pins_.find(snapshot);
  return entry != pins_.end() && entry->second.use_count() > 1;
}

}  // namespace cellfs::volume
