// Replacing, giving up and injecting damaged file data.
#include <random>
#include <ranges>
#include <set>
#include <thread>

#include "base/checksum.h"
#include "store/checkpoint_file.h"
#include "store/read_retry.h"
#include "volume/check.h"
#include "volume/check/volume_scan.h"
#include "volume/node_differences.h"
#include "volume/reclaim/relocation.h"

namespace cellfs::volume {
namespace {

using Replacements = std::vector<const pb::ReplacementData*>;

// Copies what `replacements` have of `blob` over its stored `data`, and returns those that had any.
Replacements overlay_replacements(const Replacements& replacements, uint64_t page_offset,
                                  const Extents& extents, const store::BlobPointer& blob,
                                  std::string& data) {
  Replacements used;
  for (const pb::ReplacementData* replacement : replacements) {
    for (const Extent& extent : extents) {
      const uint64_t extent_offset = page_offset + extent.offset;
      const uint64_t begin = std::max(extent_offset, replacement->offset());
      const uint64_t end = std::min(extent_offset + extent.length,
                                    replacement->offset() + replacement->data().size());
      if (extent.blob != blob || begin >= end) continue;
      replacement->data().copy(&data[extent.blob_offset + begin - extent_offset], end - begin,
                               begin - replacement->offset());
      used.push_back(replacement);
    }
  }
  return used;
}

// Returns the replacements that were used.
Result<Replacements> replace_page_data(const Volume& volume, NodeKey page,
                                       const Replacements& replacements,
                                       const TransactionHook& guard) {
  const VolumeState& state = volume.get_state();
  store::Store& store = state.get_store();
  const std::lock_guard lock(state.get_context().history_mutex);
  Relocation relocation;
  TRY_ASSIGN(relocation.versions, load_all_versions(state, page));
  if (relocation.versions.empty()) return {};

  Replacements used;
  std::map<store::BlobPointer, std::string> restored_blobs;
  std::set<store::BlobPointer> intact_blobs;
  for (const NodeVersion& version : relocation.versions | std::views::reverse) {
    const Extents extents = get_extents(version.node.get());
    for (const store::BlobPointer& blob : get_blobs(extents)) {
      if (intact_blobs.contains(blob) || restored_blobs.contains(blob)) continue;
      TRY_ASSIGN(const store::InspectedBlob stored, store.get_blob_reader().inspect_blob(blob));
      if (stored.state == store::BlobState::kIntact) {
        intact_blobs.insert(blob);
        continue;
      }
      // The checksum also covers the overwritten parts, which only an older source has.
      for (const Extents& parts : {extents, Extents{get_original_extent(extents, blob)}}) {
        std::string data = stored.data;
        const Replacements sources =
            overlay_replacements(replacements, page.get_page() * kPageBytes, parts, blob, data);
        if (compute_checksum(data) != blob.checksum) continue;
        used.insert(used.end(), sources.begin(), sources.end());
        restored_blobs[blob] = std::move(data);
        break;
      }
    }
  }

  if (restored_blobs.empty()) return used;
  TRY(volume.mutate_and_wait([&](Transaction& transaction) -> Result<> {
    TRY(run_hook(guard, transaction));
    ChangeSet& changes = transaction.get_change_set();
    for (const auto& [blob, data] : restored_blobs) {
      relocation.moves[blob] =
          store.append_blob(changes.get_batch(), store::Stream::kLog,
                            make_blob_owner(state.get_id(), page), data, blob.checksum);
    }
    TRY_ASSIGN(const bool is_applied, apply_relocation(changes, relocation));
    if (!is_applied) used.clear();
    return {};
  }));
  return used;
}

// Chooses uniformly among the extents of a snapshot, in one pass.
Result<std::optional<std::pair<InodeId, Extent>>> choose_extent(const Volume& volume,
                                                                SnapshotId snapshot,
                                                                std::mt19937_64& random) {
  TRY_ASSIGN(NodeDifferences nodes, NodeDifferences::open(volume, {}, snapshot));
  std::optional<std::pair<InodeId, Extent>> chosen;
  for (uint64_t count = 0;;) {
    TRY_ASSIGN(const std::optional<NodeDifference> node, nodes.read_next());
    if (!node) return chosen;
    for (const Extent& extent : get_extents(node->target.get())) {
      if (!extent.is_lost() && random() % ++count == 0) chosen = {node->key.inode, extent};
    }
  }
}

Result<> flip_stored_bit(store::Store& store, const store::BlobPointer& blob, uint32_t offset) {
  TRY_ASSIGN(store::InspectedBlob stored, store.get_blob_reader().inspect_blob(blob));
  if (stored.state != store::BlobState::kIntact)
    return {};  // Flipping it back would undo the damage.
  std::string& data = stored.data;
  data[offset] ^= 1;
  TRY_ASSIGN(const File file, File::open(store.get_segment_path(blob.segment), O_WRONLY));
  TRY(file.write_at(blob.offset, data));
  store.get_blob_reader().remove_from_cache({&blob, 1});
  return file.sync_data();
}

NodeKey get_page_key(const pb::DamagedRange& range) {
  return NodeKey::for_page(InodeId{range.inode()}, range.offset() / kPageBytes);
}

// Returns nothing if the data is lost, or its snapshot was deleted. The caller holds the history
// mutex, so that the blob does not move.
Result<std::optional<store::BlobPointer>> find_blob(VolumeState& state, const VolumeScan& scan,
                                                    const pb::DamagedRange& range) {
  const SnapshotId snapshot{range.snapshot_id() != 0 ? range.snapshot_id() : scan.snapshot->id()};
  const Result<NodePtr> node = View(state, snapshot).get_node(get_page_key(range));
  if (!node && node.error().code == ErrorCode::kStale) return std::nullopt;
  TRY(node);
  const uint32_t offset = range.offset() % kPageBytes;
  const BlobSet blobs = get_blobs(slice_extents(get_extents(node->get()), offset, offset + 1));
  return blobs.empty() ? std::nullopt : std::optional(blobs.front());
}

// Removes the ranges that are intact now. Returns whether a read of another one failed.
Result<bool> remove_intact_ranges(VolumeState& state, VolumeScan& scan) {
  bool has_read_error = false;
  for (pb::DamagedRange& range : std::exchange(scan.damaged_ranges, {})) {
    const std::lock_guard lock(state.get_context().history_mutex);
    TRY_ASSIGN(const auto pointer, find_blob(state, scan, range));
    if (pointer) {
      TRY_ASSIGN(const store::InspectedBlob blob,
                 state.get_store().get_blob_reader().inspect_blob(*pointer));
      if (blob.state == store::BlobState::kIntact) continue;
      has_read_error |= blob.state == store::BlobState::kUnreadable;
    }
    scan.damaged_ranges.push_back(std::move(range));
  }
  return has_read_error;
}

// Zeros in a snapshot would pass for its contents, so the range stays unreadable.
Result<> mark_lost_in_snapshots(const Volume& volume, const VolumeScan& scan,
                                const pb::DamagedRange& range, const TransactionHook& guard) {
  VolumeState& state = volume.get_state();
  const std::lock_guard lock(state.get_context().history_mutex);
  TRY_ASSIGN(const auto blob, find_blob(state, scan, range));
  if (!blob) return {};
  Relocation relocation{.moves = {{*blob, store::BlobPointer{}}}};
  TRY_ASSIGN(relocation.versions, load_all_versions(state, get_page_key(range)));
  return volume.mutate_and_wait([&](Transaction& transaction) -> Result<> {
    TRY(run_hook(guard, transaction));
    TRY(apply_relocation(transaction.get_change_set(), relocation));
    return {};
  });
}

// A read error is a bad sector only if it lasts while the disk serves other reads.
Result<> confirm_damage(VolumeState& state, VolumeScan& scan) {
  const store::StoreOptions& options = state.get_store().get_options();
  for (const TimePoint end_time = Clock::now() + options.bad_sector_timeout;;) {
    const bool is_last_pass = Clock::now() >= end_time;
    TRY_ASSIGN(const bool has_read_error, remove_intact_ranges(state, scan));
    if (!has_read_error) return {};
    TRY(store::check_disk_is_readable(options.directory));
    if (is_last_pass) return {};
    std::this_thread::sleep_for(store::kMaxReadRetryDelay);
  }
}

}  // namespace

Result<uint32_t> replace_damaged_data(
    const Volume& volume,
    const google::protobuf::RepeatedPtrField<pb::ReplacementData>& replacements,
    const TransactionHook& guard) {
  std::map<NodeKey, Replacements> replacements_by_page;
  for (const pb::ReplacementData& replacement : replacements) {
    if (replacement.offset() > kMaxFileBytes) {
      return make_error(ErrorCode::kInvalidArgument, "offset {} exceeds the largest file",
                        replacement.offset());
    }
    const uint64_t end = replacement.offset() + replacement.data().size();
    for (uint64_t page = replacement.offset() / kPageBytes; page * kPageBytes < end; ++page) {
      replacements_by_page[NodeKey::for_page(InodeId{replacement.inode()}, page)].push_back(
          &replacement);
    }
  }
  std::set<const pb::ReplacementData*> used;
  for (const auto& [page, candidates] : replacements_by_page) {
    TRY_ASSIGN(const Replacements sources, replace_page_data(volume, page, candidates, guard));
    used.insert(sources.begin(), sources.end());
  }
  return used.size();
}

Result<std::vector<pb::DamagedRange>> accept_data_loss(const Volume& volume,
                                                       const TransactionHook& guard) {
  TRY_ASSIGN(VolumeScan scan, scan_volume(volume, /*scrubs_data=*/true));
  TRY(scrub_older_snapshots(volume, scan));
  TRY(confirm_damage(volume.get_state(), scan));
  auto live_ranges = std::views::filter(
      scan.damaged_ranges, [](const pb::DamagedRange& range) { return range.snapshot_id() == 0; });
  TRY(volume.mutate_and_wait([&](Transaction& transaction) -> Result<> {
    TRY(run_hook(guard, transaction));
    for (const pb::DamagedRange& range : live_ranges) {
      TRY_ASSIGN(const InodePtr file, transaction.get_inode(InodeId{range.inode()}));
      if (file->attributes().data_version() > scan.snapshot->volume_version()) {
        return make_error(ErrorCode::kConflict, "{} was written during the scrub; try again",
                          range.path());
      }
    }
    for (const pb::DamagedRange& range : live_ranges) {
      TRY(transaction.punch_hole(InodeId{range.inode()}, range.offset(), range.length()));
    }
    return {};
  }));
  for (const pb::DamagedRange& range : scan.damaged_ranges)
    TRY(mark_lost_in_snapshots(volume, scan, range, guard));
  return scan.damaged_ranges;
}

Result<std::vector<pb::DamagedRange>> inject_damage(const Volume& volume, uint64_t seed) {
  TRY_ASSIGN(const SnapshotPin snapshot, volume.create_snapshot());
  std::mt19937_64 random(seed);
  std::unique_lock lock(volume.get_state().get_context().history_mutex);  // The blob must not move.
  TRY_ASSIGN(const auto chosen, choose_extent(volume, SnapshotId{snapshot->id()}, random));
  if (!chosen) return {};
  const auto& [inode, extent] = *chosen;
  TRY(flip_stored_bit(volume.get_state().get_store(), extent.blob,
                      extent.blob_offset + random() % extent.length));
  lock.unlock();

  TRY_ASSIGN(VolumeScan scan, scan_volume(volume, /*scrubs_data=*/true));
  std::erase_if(scan.damaged_ranges,
                [&](const pb::DamagedRange& range) { return InodeId{range.inode()} != inode; });
  return std::move(scan.damaged_ranges);
}

}  // namespace cellfs::volume
