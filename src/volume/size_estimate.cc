#include "volume/size_estimate.h"

#include <optional>
#include <span>
#include <utility>

#include "store/background_work.h"
#include "volume/extent.h"
#include "volume/node_differences.h"

namespace cellfs::volume {
namespace {

constexpr uint64_t kStoredInodeBytes = 256;
constexpr uint64_t kTableCopyCount = 2;  // With the mirror.
constexpr size_t kStepNodeCount = 4096;
constexpr size_t kMinSampledChangeCount = 1024;
constexpr size_t kSampleStride = 17;  // A prime, so that periodic changes do not bias the sample.
// The lookups for a change take about as long as the transfer of this much.
constexpr uint64_t kMaxSampledChangeBytes = 8 * kKiB;

// The change's key, the version that it has replaced, and the data that the next version lacks.
Result<uint64_t> measure_change(const VolumeState& state, std::string_view key) {
  const VersionKey change = parse_change_key(key);
  TRY_ASSIGN(const NodePtr replaced, state.load_version(change));
  const uint64_t table_bytes =
      kTableCopyCount * (key.size() + (replaced ? replaced->ByteSizeLong() : 0));
  const Extents extents = get_extents(replaced.get());
  if (extents.empty()) return table_bytes;
  TRY_ASSIGN(const auto successors, state.load_versions(change.node, change.death_epoch, 1));
  const BlobSet blobs = get_blobs(extents);
  uint64_t dropped_bytes = get_total_length(extents);
  for (const Extent& kept : get_extents(successors.empty() ? nullptr : successors[0].node.get())) {
    if (contains_blob(blobs, kept.blob))
      dropped_bytes -= std::min<uint64_t>(dropped_bytes, kept.length);
  }
  return table_bytes + dropped_bytes;
}

// Measures every `stride`-th of `changes`, and extrapolates to all.
Result<uint64_t> measure_changes(const VolumeState& state, std::span<const store::KeyValue> changes,
                                 size_t stride) {
  const size_t sample_count = (changes.size() + stride - 1) / stride;
  std::atomic<uint64_t> byte_count = 0;
  TRY(store::visit_in_parallel(sample_count, [&](size_t begin, size_t end) -> Result<> {
    for (size_t index = begin; index < end; ++index) {
      TRY_ASSIGN(const uint64_t change_bytes, measure_change(state, changes[index * stride].key));
      byte_count += change_bytes;
    }
    return {};
  }));
  return byte_count * changes.size() / std::max<size_t>(sample_count, 1);
}

}  // namespace

uint64_t estimate_stored_bytes(const VolumeUsage& usage) {
  return usage.used_bytes + usage.file_count * kStoredInodeBytes;
}

DifferenceMeter::DifferenceMeter(VolumePtr volume, SnapshotId base, SnapshotId snapshot)
    : volume_(std::move(volume)), base_(base), snapshot_(snapshot) {}

DifferenceMeter::~DifferenceMeter() = default;

Result<bool> DifferenceMeter::run_step() {
  if (!differences_) {
    TRY(open_differences());
    const VolumeUsage usage = volume_->get_info().usage;
    if (base_ == SnapshotId{} && differences_->get_target().volume_version() == usage.version) {
      byte_count_ = estimate_stored_bytes(usage);
      return true;
    }
    differences_->enable_sampling(kMinSampledChangeCount, kSampleStride);
  }
  for (size_t count = 0; count < kStepNodeCount; ++count) {
    TRY_ASSIGN(const std::optional<NodeDifference> difference, differences_->read_next());
    if (!difference) return finish_pass();
    ++node_count_;
    if (!difference->target) continue;
    byte_count_ += kTableCopyCount * difference->target->ByteSizeLong();
    const BlobSet base_blobs = get_blobs(get_extents(difference->base.get()));
    for (const Extent& extent : get_extents(difference->target.get())) {
      if (!contains_blob(base_blobs, extent.blob)) byte_count_ += extent.length;
    }
  }
  return false;
}

Result<> DifferenceMeter::open_differences() {
  TRY_ASSIGN(NodeDifferences differences, NodeDifferences::open(*volume_, base_, snapshot_, {}));
  differences_ = std::make_unique<NodeDifferences>(std::move(differences));
  return {};
}

Result<bool> DifferenceMeter::finish_pass() {
  if (!differences_->is_sampled()) return true;
  if (byte_count_ <= node_count_ * kMaxSampledChangeBytes) {
    byte_count_ *= kSampleStride;
    return true;
  }
  byte_count_ = 0;
  TRY(open_differences());
  return false;
}

HistoryMeter::HistoryMeter(VolumePtr volume, SnapshotId oldest, SnapshotId newest)
    : volume_(std::move(volume)),
      changes_(make_change_range(volume_->get_state().get_id(), std::to_underlying(oldest),
                                 std::to_underlying(newest))) {}

Result<bool> HistoryMeter::run_step() {
  if (changes_.is_empty()) return true;
  const VolumeState& state = volume_->get_state();
  TRY_ASSIGN(const auto entries, state.get_store().get_index().scan(changes_, kStepNodeCount));
  const size_t stride = entries.size() < kMinSampledChangeCount ? 1 : kSampleStride;
  TRY_ASSIGN(uint64_t byte_count, measure_changes(state, entries, stride));
  if (stride > 1 && byte_count > entries.size() * kMaxSampledChangeBytes) {
    TRY_ASSIGN(byte_count, measure_changes(state, entries, 1));
  }
  byte_count_ += byte_count;
  return changes_.is_empty();
}

}  // namespace cellfs::volume
