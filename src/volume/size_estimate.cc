#include "volume/size_estimate.h"

#include <optional>
#include <utility>

#include "volume/extent.h"
#include "volume/node_differences.h"

namespace cellfs::volume {
namespace {

constexpr uint64_t kStoredInodeBytes = 256;
constexpr uint64_t kTableCopyCount = 2;  // With the mirror.
constexpr size_t kStepNodeCount = 4096;

}  // namespace

uint64_t estimate_stored_bytes(const VolumeUsage& usage) {
  return usage.used_bytes + usage.file_count * kStoredInodeBytes;
}

DifferenceMeter::DifferenceMeter(VolumePtr volume, SnapshotId base, SnapshotId snapshot)
    : volume_(std::move(volume)), base_(base), snapshot_(snapshot) {}

DifferenceMeter::~DifferenceMeter() = default;

Result<bool> DifferenceMeter::run_step() {
  if (!differences_) {
    TRY_ASSIGN(NodeDifferences differences, NodeDifferences::open(*volume_, base_, snapshot_, {}));
    differences_ = std::make_unique<NodeDifferences>(std::move(differences));
  }
  for (size_t count = 0; count < kStepNodeCount; ++count) {
    TRY_ASSIGN(const std::optional<NodeDifference> difference, differences_->read_next());
    if (!difference) return true;
    if (!difference->target) continue;
    byte_count_ += kTableCopyCount * difference->target->ByteSizeLong();
    const BlobSet base_blobs = get_blobs(get_extents(difference->base.get()));
    for (const Extent& extent : get_extents(difference->target.get())) {
      if (!contains_blob(base_blobs, extent.blob)) byte_count_ += extent.length;
    }
  }
  return false;
}

}  // namespace cellfs::volume
