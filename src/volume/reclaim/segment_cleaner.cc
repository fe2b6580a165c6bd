#include "volume/reclaim/segment_cleaner.h"

#include "store/background_work.h"
#include "volume/mutation_group.h"

namespace cellfs::volume {
namespace {

constexpr size_t kMaxStepBytes = 2 * kMiB;  // The disk's queue paces whole steps.
constexpr size_t kMaxStepOwnerCount = 512;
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
  Plan plan;
  size_t copied_bytes = 0;
  VersionsByNode versions;  // Of the next owners.
  auto entry = blobs_by_owner_.begin();
  for (size_t count = 0;
       entry != blobs_by_owner_.end() && count < kMaxStepOwnerCount && copied_bytes < kMaxStepBytes;
       ++count) {
    const auto& [owner, blobs] = *entry;
    const VolumePtr volume = catalog_.find_volume(get_owner_volume(owner));
    Relocation relocation;
    if (volume && !volume->get_state().is_removed) {
      if (versions.empty()) {
        TRY_ASSIGN(versions, load_versions(volume->get_state(), entry));
      }
      auto node = versions.extract(get_owner_node(owner));
      CHECK(!node.empty());
      TRY_ASSIGN(relocation, copy_blobs_of(std::move(node.mapped()), owner, blobs, batch));
    } else {
      versions.clear();
    }
    if (relocation.moves.empty()) {
      entry = blobs_by_owner_.erase(entry);
      continue;
    }
    for (const auto& [old_blob, new_blob] : relocation.moves) copied_bytes += new_blob.size;
    plan[volume].push_back({owner, std::move(relocation)});
    ++entry;
  }
  return plan;
}

Result<SegmentCleaner::VersionsByNode> SegmentCleaner::load_versions(const VolumeState& volume,
                                                                     BlobsByOwner::iterator first) {
  VersionsByNode versions{{get_owner_node(first->first), {}}};
  for (auto next = std::next(first);
       next != blobs_by_owner_.end() && versions.size() < kMaxScannedOwnerCount &&
       is_near(std::prev(next)->first, next->first);
       ++next) {
    versions.try_emplace(get_owner_node(next->first));
  }
  const store::KeyIndex& index = context_.store->get_index();
  store::KeyRange range{make_version_range(volume.get_id(), versions.begin()->first, 0).begin,
                        make_version_range(volume.get_id(), versions.rbegin()->first, 0).end};
  // One page shows a single instant, so it misses no version that a commit is replacing.
  TRY_ASSIGN(const auto entries, index.scan(range, kMaxScannedKeyCount));
  std::erase_if(versions, [&](const auto& entry) {
    return make_version_range(volume.get_id(), entry.first, 0).end > range.begin;
  });
  if (versions.empty()) {
    const NodeKey key = get_owner_node(first->first);
    TRY_ASSIGN(versions[key], load_all_versions(volume, key));
    return versions;
  }
  for (const store::KeyValue& entry : entries) {
    const VersionKey key = parse_node_key(entry.key);
    const auto owner = versions.find(key.node);
    if (owner == versions.end()) continue;
    TRY_ASSIGN(NodePtr node, parse_node(entry.value));
    owner->second.push_back({key, std::move(node)});
  }
  return versions;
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
                 context_.store->get_blob_reader().inspect_blob(extent.blob));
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
