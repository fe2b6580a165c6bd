#pragma once

#include <set>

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
  // A blob that fails verification stays where it is, because a later read may succeed.
  bool has_skipped_blobs() const { return !damaged_blobs_.empty(); }

 private:
  static constexpr int kMaxReadErrorCount = 4;  // The retries of each delay all other cleaning.

  struct PlannedRelocation {
    store::BlobOwner owner{};
    Relocation relocation;
    bool is_applied = false;
  };
  // Nearby owners of one volume, which share a scan.
  struct OwnerGroup {
    VolumePtr volume;
    std::map<NodeKey, std::vector<NodeVersion>> versions;
  };
  using Plan = std::map<VolumePtr, std::vector<PlannedRelocation>>;

  bool has_too_many_read_errors() const { return read_error_count_ >= kMaxReadErrorCount; }
  // Appends the copies to `batch`.
  Result<Plan> copy_blobs(store::Batch& batch);
  // Those of the next step, without their versions. Forgets the owners of removed volumes.
  std::vector<OwnerGroup> select_owners();
  Result<> load_versions(OwnerGroup& group) const;
  Result<Relocation> copy_blobs_of(std::vector<NodeVersion> versions, const store::BlobOwner& owner,
                                   const BlobSet& blobs, store::Batch& batch);

  PartitionContext& context_;
  const Catalog& catalog_;
  std::map<store::BlobOwner, BlobSet> blobs_by_owner_;  // Those that may still be referenced.
  std::set<store::BlobPointer> damaged_blobs_;
  int read_error_count_ = 0;
};

}  // namespace cellfs::volume
