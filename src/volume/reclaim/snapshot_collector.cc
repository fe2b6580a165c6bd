#include "volume/reclaim/snapshot_collector.h"

#include "volume/change_set.h"

namespace cellfs::volume {
namespace {

constexpr size_t kBatchSize = 256;

bool is_retained(const pb::VolumeMetadata& metadata, const pb::Snapshot& snapshot) {
  return !snapshot.labels().empty() || metadata.staging().base_snapshot_id() == snapshot.id();
}

Result<> retire_unreferenced_snapshots(Transaction& transaction) {
  ChangeSet& changes = transaction.get_change_set();
  pb::VolumeMetadata& metadata = changes.edit_metadata();
  for (int index = metadata.snapshots_size() - 1; index >= 0; --index) {
    const pb::Snapshot& snapshot = metadata.snapshots(index);
    if (is_retained(metadata, snapshot) ||
        !changes.get_state().try_retire_snapshot(SnapshotId{snapshot.id()}))
      continue;
    metadata.add_deleted_snapshot_ids(snapshot.id());
    metadata.mutable_snapshots()->DeleteSubrange(index, 1);
  }
  return {};
}

bool has_unreferenced_snapshot(const Volume& volume, const pb::VolumeMetadata& metadata) {
  return std::ranges::any_of(metadata.snapshots(), [&](const pb::Snapshot& snapshot) {
    return !is_retained(metadata, snapshot) &&
           !volume.get_state().is_pinned(SnapshotId{snapshot.id()});
  });
}

// Erases, from the changes that followed one deleted snapshot, a batch of the node versions that no
// snapshot shows any more. A step must be durable before the next step of its volume.
class HistoryCollector {
 public:
  // The volume has a deleted snapshot, and retires none while this object is in use.
  explicit HistoryCollector(const Volume& volume);

  Result<> submit_step(MutationGroup& commits);
  bool is_done() const { return changes_.is_empty(); }

 private:
  struct Erasure;

  Result<std::optional<Erasure>> plan_erasure(const VersionKey& change) const;
  Result<std::optional<NodeVersion>> find_successor(NodeKey key) const;
  static Result<> apply_erasure(ChangeSet& changes, const Erasure& erasure, bool& has_skipped);

  Volume volume_;
  // The remaining snapshots on either side: 0 and the current epoch if there are none.
  Epoch previous_snapshot_ = 0;
  Epoch next_snapshot_ = 0;
  store::KeyRange changes_;
  std::shared_ptr<bool> has_skipped_ = std::make_shared<bool>();
};

struct HistoryCollector::Erasure {
  NodeVersion version;                   // Without a node if the change created it.
  std::optional<NodeVersion> successor;  // The next remaining version, if it shares owned blobs.
};

HistoryCollector::HistoryCollector(const Volume& volume) : volume_(volume) {
  const auto metadata = volume.get_info().metadata;
  const Epoch deleted_snapshot = std::ranges::min(metadata->deleted_snapshot_ids());
  next_snapshot_ = metadata->epoch();
  for (const pb::Snapshot& snapshot : metadata->snapshots()) {
    if (snapshot.id() > deleted_snapshot) {
      next_snapshot_ = snapshot.id();
      break;
    }
    previous_snapshot_ = snapshot.id();
  }
  changes_ = make_change_range(volume.get_state().get_id(), deleted_snapshot, next_snapshot_);
}

Result<> HistoryCollector::submit_step(MutationGroup& commits) {
  TRY_ASSIGN(const auto entries,
             volume_.get_state().get_store().get_index().scan(changes_, kBatchSize));
  std::vector<Erasure> erasures;
  for (const store::KeyValue& entry : entries) {
    TRY_ASSIGN(std::optional<Erasure> erasure, plan_erasure(parse_change_key(entry.key)));
    if (erasure) erasures.push_back(*std::move(erasure));
  }
  commits.submit(volume_,
                 [erasures = std::move(erasures), has_skipped = has_skipped_, is_last = is_done(),
                  next_snapshot = next_snapshot_](Transaction& transaction) -> Result<> {
                   ChangeSet& changes = transaction.get_change_set();
                   for (const Erasure& erasure : erasures)
                     TRY(apply_erasure(changes, erasure, *has_skipped));
                   if (is_last && !*has_skipped) {
                     auto& ids = *changes.edit_metadata().mutable_deleted_snapshot_ids();
                     ids.erase(std::remove_if(ids.begin(), ids.end(),
                                              [&](Epoch id) { return id < next_snapshot; }),
                               ids.end());
                   }
                   return {};
                 });
  return {};
}

Result<std::optional<HistoryCollector::Erasure>> HistoryCollector::plan_erasure(
    const VersionKey& change) const {
  TRY_ASSIGN(const NodePtr node, volume_.get_state().load_version(change));
  // The first change of a node after the previous snapshot stays in the index.
  if (previous_snapshot_ != 0 && (!node || node->birth_epoch() <= previous_snapshot_))
    return std::nullopt;
  Erasure erasure{{change, node}, {}};
  const BlobSet owned_blobs = get_owned_blobs(node.get());
  if (owned_blobs.empty()) return erasure;
  TRY_ASSIGN(const std::optional<NodeVersion> successor, find_successor(change.node));
  const auto is_inherited = [&](const Extent& extent) {
    return contains_blob(owned_blobs, extent.blob);
  };
  if (successor && std::ranges::any_of(get_extents(successor->node.get()), is_inherited))
    erasure.successor = successor;
  return erasure;
}

Result<std::optional<NodeVersion>> HistoryCollector::find_successor(NodeKey key) const {
  VolumeState& state = volume_.get_state();
  TRY_ASSIGN(NodePtr live_node, state.load_version({key}));
  if (live_node && live_node->birth_epoch() <= next_snapshot_)
    return NodeVersion{{key}, std::move(live_node)};
  TRY_ASSIGN(const std::vector<NodeVersion> versions, state.load_versions(key, next_snapshot_, 1));
  if (versions.empty()) return std::nullopt;
  return versions.front();
}

Result<> HistoryCollector::apply_erasure(ChangeSet& changes, const Erasure& erasure,
                                         bool& has_skipped) {
  if (erasure.successor) {
    TRY_ASSIGN(pb::Node* const successor, changes.rewrite_version(*erasure.successor));
    if (successor == nullptr) {
      has_skipped = true;  // A user replaced it meanwhile. The next pass tries again.
      return {};
    }
    const BlobSet owned_blobs = get_owned_blobs(erasure.version.node.get());
    edit_each_extent(*successor, [&](Extent& extent) {
      if (contains_blob(owned_blobs, extent.blob)) extent.is_shared = 0;
    });
  }
  if (erasure.version.node) changes.erase_old_version(erasure.version);
  changes.erase_change_key(erasure.version.key);
  return {};
}

}  // namespace

bool may_have_unreferenced_snapshots(const pb::VolumeMetadata& metadata) {
  return !metadata.deleted_snapshot_ids().empty() ||
         std::ranges::any_of(metadata.snapshots(), [](const pb::Snapshot& snapshot) {
           return snapshot.labels().empty();
         });
}

VolumeTask make_snapshot_deletion_task(VolumePtr volume) {
  return [volume = std::move(volume), collector = std::optional<HistoryCollector>()](
             MutationGroup& commits) mutable -> Result<bool> {
    if (!collector || collector->is_done()) {
      const auto metadata = volume->get_info().metadata;
      if (has_unreferenced_snapshot(*volume, *metadata)) {
        commits.submit(*volume, retire_unreferenced_snapshots);
        return true;
      }
      if (metadata->deleted_snapshot_ids().empty()) return false;
      collector.emplace(*volume);
    }
    TRY(collector->submit_step(commits));
    return true;
  };
}

}  // namespace cellfs::volume
