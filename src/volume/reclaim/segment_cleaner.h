#pragma once

#include "volume/catalog.h"
#include "volume/reclaim/relocation.h"

namespace cellfs::volume {

// Moves the referenced blobs out of one segment. Live-byte counts only choose the
// segment: every blob is looked up in its owner, so a wrong count loses nothing. Every call blocks.
class SegmentCleaner {
 public:
  SegmentCleaner(PartitionContext& context, const Catalog& catalog,
                 const std::vector<store::BlobDescription>& blobs);

  // Relocates a few MiB.
  Result<> run_step();
  bool is_done() const { return blobs_by_owner_.empty(); }

 private:
  struct PlannedRelocation {
    store::BlobOwner owner{};
    Relocation relocation;
    bool is_applied = false;
  };
  using Plan = std::map<VolumePtr, std::vector<PlannedRelocation>>;

  // Appends the copies to `batch`.
  Result<Plan> copy_blobs(store::Batch& batch);
  Result<Relocation> copy_blobs_of(const VolumeState& volume, const store::BlobOwner& owner,
                                   const BlobSet& blobs, store::Batch& batch);

  PartitionContext& context_;
  const Catalog& catalog_;
  std::map<store::BlobOwner, BlobSet> blobs_by_owner_;  // Those that may still be referenced.
};

}  // namespace cellfs::volume
