#include "volume/reclaim/segment_cleaner.h"

#include "store/background_work.h"
#include "volume/mutation_group.h"

namespace cellfs::volume {
namespace {

constexpr size_t kMaxStepBytes = 2 * kMiB;  // The disk's queue paces whole steps.
constexpr size_t kMaxStepOwnerCount = 512;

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
  auto entry = blobs_by_owner_.begin();
  for (size_t count = 0;
       entry != blobs_by_owner_.end() && count < kMaxStepOwnerCount && copied_bytes < kMaxStepBytes;
       ++count) {
    const auto& [owner, blobs] = *entry;
    const VolumePtr volume = catalog_.find_volume(get_owner_volume(owner));
    Relocation relocation;
    if (volume && !volume->get_state().is_removed) {
      TRY_ASSIGN(relocation, copy_blobs_of(volume->get_state(), owner, blobs, batch));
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

Result<Relocation> SegmentCleaner::copy_blobs_of(const VolumeState& volume,
                                                 const store::BlobOwner& owner,
                                                 const BlobSet& blobs, store::Batch& batch) {
  Relocation relocation;
  TRY_ASSIGN(relocation.versions, load_all_versions(volume, get_owner_node(owner)));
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
