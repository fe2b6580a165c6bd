#include "volume/reclaim/segment_cleaner.h"

#include "store/background_work.h"
#include "volume/mutation_group.h"

namespace cellfs::volume {
namespace {

// Live or not. The disk's queue paces whole steps.
constexpr size_t kMaxStepBytes = 4 * kMiB;
constexpr size_t kMaxStepOwnerCount = 1024;
// A scan reads a block of every table that may have its range, so nearby owners share one.
constexpr size_t kMaxScannedOwnerCount = 64;
constexpr uint64_t kMaxOwnerDistance = 32;  // In inodes, or in the nodes of one inode.
constexpr size_t kMaxScannedKeyCount = 1024;

bool is_near(const store::BlobOwner& first, const store::BlobOwner& second) {
  const NodeKey left = get_owner_node(first);
  const NodeKey right = get_owner_node(second);
  const uint64_t distance = left.inode == right.inode
                                ? right.node - left.node
                                : std::to_underlying(right.inode) - std::to_underlying(left.inode);
  return get_owner_volume(first) == get_owner_volume(second) && distance <= kMaxOwnerDistance;
}

}  // namespace

SegmentCleaner::SegmentCleaner(PartitionContext& context, const Catalog& catalog,
                               const std::vector<store::BlobDescription>& blobs)
    : context_(context), catalog_(catalog) {
  for (const store::BlobDescription& blob : blobs)
    blobs_by_owner_[blob.owner].push_back(blob.pointer);
}

Result<> SegmentCleaner::run_step() {
  const std::lock_guard lock(context_.history_mutex);
  const store::NoWaitScope no_wait;
  store::Batch copies;
  TRY_ASSIGN(Plan plan, copy_blobs(copies));
  if (plan.empty()) return {};
  // The copies are synced first, or the later commits of each volume would wait for them.
  const std::vector<store::SegmentPin> pins = copies.get_pins();
  TRY(context_.store->commit_and_wait(std::move(copies)));

  MutationGroup commits(plan.size());
  for (auto& [volume, relocations] : plan) {
    commits.submit(*volume, [&relocations](Transaction& transaction) -> Result<> {
      for (PlannedRelocation& planned : relocations) {
        TRY_ASSIGN(planned.is_applied,
                   apply_relocation(transaction.get_change_set(), planned.relocation));
      }
      return {};
    });
  }
  TRY(commits.wait_for_all());
  for (const auto& [volume, relocations] : plan) {
    for (const PlannedRelocation& planned : relocations) {
      if (planned.is_applied) blobs_by_owner_.erase(planned.owner);
    }
  }
  return {};
}

Result<SegmentCleaner::Plan> SegmentCleaner::copy_blobs(store::Batch& batch) {
  std::vector<OwnerGroup> groups = select_owners();
  TRY(store::read_concurrently(groups.size(),
                               [&](size_t index) { return load_versions(groups[index]); }));
  Plan plan;
  for (OwnerGroup& group : groups) {
    // Readers use a blob that the index has released until the standby confirms that commit. Even
    // without relocations, the volume's mutation waits for that.
    if (group.volume->get_state().get_mirror_id() != 0) plan.try_emplace(group.volume);
    for (auto& [key, versions] : group.versions) {
      const store::BlobOwner owner = make_blob_owner(group.volume->get_state().get_id(), key);
      TRY_ASSIGN(Relocation relocation,
                 copy_blobs_of(std::move(versions), owner, blobs_by_owner_.at(owner), batch));
      if (relocation.moves.empty()) {
        blobs_by_owner_.erase(owner);
      } else {
        plan[group.volume].push_back({owner, std::move(relocation)});
      }
    }
  }
  return plan;
}

std::vector<SegmentCleaner::OwnerGroup> SegmentCleaner::select_owners() {
  std::vector<OwnerGroup> groups;
  store::BlobOwner previous{};
  size_t byte_count = 0;
  auto entry = blobs_by_owner_.begin();
  for (size_t count = 0;
       entry != blobs_by_owner_.end() && count < kMaxStepOwnerCount && byte_count < kMaxStepBytes;
       ++count) {
    const auto& [owner, blobs] = *entry;
    if (groups.empty() || groups.back().versions.size() == kMaxScannedOwnerCount ||
        !is_near(previous, owner)) {
      VolumePtr volume = catalog_.find_volume(get_owner_volume(owner));
      if (!volume || volume->get_state().is_removed) {
        entry = blobs_by_owner_.erase(entry);
        continue;
      }
      groups.push_back({.volume = std::move(volume)});
    }
    groups.back().versions.try_emplace(get_owner_node(owner));
    for (const store::BlobPointer& blob : blobs) byte_count += blob.size;
    previous = entry++->first;
  }
  return groups;
}

Result<> SegmentCleaner::load_versions(OwnerGroup& group) const {
  VolumeState& volume = group.volume->get_state();
  const auto get_range = [&](NodeKey key) { return make_version_range(volume.get_id(), key, 0); };
  store::KeyRange range{get_range(group.versions.begin()->first).begin,
                        get_range(group.versions.rbegin()->first).end};
  // One page shows a single instant, so it misses no version that a commit is replacing.
  TRY_ASSIGN(const auto entries, context_.store->get_index().scan(range, kMaxScannedKeyCount));
  for (const store::KeyValue& entry : entries) {
    const VersionKey key = parse_node_key(entry.key);
    const auto owner = group.versions.find(key.node);
    if (owner == group.versions.end()) continue;
    TRY_ASSIGN(NodePtr node, parse_node(entry.value));
    owner->second.push_back({key, std::move(node)});
  }
  for (auto& [key, versions] : group.versions) {
    if (get_range(key).end > range.begin) {  // The page has ended earlier.
      TRY_ASSIGN(versions, load_all_versions(volume, key));
    }
    if (versions.empty() || versions.back().key.death_epoch != kLiveEpoch) continue;
    // Otherwise the transaction reads it, while the volume's users wait.
    const BlobSet& blobs = blobs_by_owner_.at(make_blob_owner(volume.get_id(), key));
    if (std::ranges::any_of(get_extents(versions.back().node.get()), [&](const Extent& extent) {
          return contains_blob(blobs, extent.blob);
        }))
      std::ignore = volume.get_node(key, kLiveView, ReadMode::kBlocking);
  }
  return {};
}

Result<Relocation> SegmentCleaner::copy_blobs_of(std::vector<NodeVersion> versions,
                                                 const store::BlobOwner& owner,
                                                 const BlobSet& blobs, store::Batch& batch) {
  Relocation relocation{.versions = std::move(versions)};
  for (const NodeVersion& version : relocation.versions) {
    for (const Extent& extent : get_extents(version.node.get())) {
      if (!contains_blob(blobs, extent.blob) || relocation.moves.contains(extent.blob)) continue;
      if (damaged_blobs_.contains(extent.blob) || has_too_many_read_errors()) continue;
      TRY_ASSIGN(const store::InspectedBlob blob,
                 context_.store->get_blob_reader().read_for_copy(extent.blob));
      if (blob.state != store::BlobState::kIntact) {
        damaged_blobs_.insert(extent.blob);
        if (blob.state == store::BlobState::kUnreadable) ++read_error_count_;
        continue;
      }
      relocation.moves[extent.blob] = context_.store->append_blob(
          batch, store::Stream::kBulk, owner, blob.data, extent.blob.checksum);
      context_.store->get_blob_reader().share_cached_data(extent.blob,
                                                          relocation.moves[extent.blob]);
    }
  }
  return relocation;
}

}  // namespace cellfs::volume
