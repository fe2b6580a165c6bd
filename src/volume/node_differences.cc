#include "volume/node_differences.h"

#include <algorithm>

#include "store/background_work.h"
#include "volume/check/volume_scan.h"
#include "volume/entry_tree.h"
#include "volume/file_data.h"
#include "volume/version_cursor.h"

namespace cellfs::volume {
namespace {

constexpr size_t kScanPageKeyCount = 512;
constexpr size_t kMaxLoadedChangeCount = 2048;

// Like execute_reads, but kIo means lasting damage.
Result<> execute_reads_with_retries(store::BlobReader& reader, const BlobReads& reads) {
  for (const store::BlobRead& read : reads) {
    TRY_ASSIGN(const store::InspectedBlob blob, reader.inspect_blob(read.pointer));
    if (blob.state != store::BlobState::kIntact) {
      return make_error(ErrorCode::kIo, "the blob at offset {} of segment {} is damaged",
                        read.pointer.offset, read.pointer.segment);
    }
    blob.data.copy(read.destination.data(), read.destination.size(), read.offset);
  }
  return {};
}

}  // namespace

Result<NodeDifferences> NodeDifferences::open(const Volume& volume, SnapshotId base,
                                              SnapshotId target, InodeId first_inode) {
  SnapshotPin base_pin;
  if (base != SnapshotId{0}) {
    TRY_ASSIGN(base_pin, volume.pin_snapshot(base));
  }
  TRY_ASSIGN(SnapshotPin target_pin, volume.pin_snapshot(target));
  return NodeDifferences(volume, std::move(base_pin), std::move(target_pin), first_inode);
}

NodeDifferences::NodeDifferences(const Volume& volume, SnapshotPin base, SnapshotPin target,
                                 InodeId first_inode)
    : volume_(volume),
      base_(std::move(base)),
      target_(std::move(target)),
      first_inode_(first_inode),
      node_cursor_(
          volume.get_state().get_store().get_index(),
          {make_node_key(volume.get_state().get_id(), {NodeKey::for_inode(first_inode), 0}),
           make_volume_range(volume.get_state().get_id(), VolumeKeyspace::kNodes).end},
          kScanPageKeyCount) {}

Result<std::optional<NodeDifference>> NodeDifferences::read_next() {
  if (next_differences_.empty()) TRY(read_ahead());
  if (next_differences_.empty()) {
    // A removed volume loses its keys in spite of pins, which must not pass for the end.
    TRY(volume_.get_state().check_view(kLiveView));
    return std::nullopt;
  }
  NodeDifference difference = std::move(next_differences_.back());
  next_differences_.pop_back();
  return difference;
}

Result<> NodeDifferences::read_ahead() {
  constexpr size_t kMaxPrefetchBytes = kMiB;
  constexpr size_t kMaxNodeCount = 128;
  std::vector<NodeDifference> differences;
  std::vector<store::BlobPointer> blobs;
  for (size_t byte_count = 0;
       differences.size() < kMaxNodeCount && byte_count < kMaxPrefetchBytes;) {
    TRY_ASSIGN(std::optional<NodeDifference> next,
               base_ || is_salvage_ ? read_next_change() : read_next_node());
    if (!next) break;
    const NodeDifference& difference = differences.emplace_back(*std::move(next));
    if (!prefetch_policy_) break;
    const BlobSet base_blobs = get_blobs(get_extents(difference.base.get()));
    for (const store::BlobPointer& blob : get_blobs(get_extents(difference.target.get()))) {
      if (contains_blob(base_blobs, blob)) continue;
      blobs.push_back(blob);
      byte_count += blob.size;
    }
  }
  if (prefetch_policy_) {
    volume_.get_state().get_store().get_blob_reader().prefetch_blobs(std::move(blobs),
                                                                     *prefetch_policy_);
  }
  std::ranges::reverse(differences);
  next_differences_ = std::move(differences);
  return {};
}

Result<std::optional<NodeDifference>> NodeDifferences::read_next_node() {
  while (true) {
    TRY_ASSIGN(const store::KeyValue* entry, node_cursor_.read_next());
    if (entry == nullptr) return std::nullopt;
    const VersionKey key = parse_node_key(entry->key);
    if (key.death_epoch <= target_->id()) continue;
    TRY_ASSIGN(NodePtr node, parse_node(entry->value));
    if (node->birth_epoch() <= target_->id())
      return NodeDifference{key.node, nullptr, std::move(node)};
  }
}

Result<std::optional<NodeDifference>> NodeDifferences::read_next_change() {
  if (!changed_keys_) TRY(load_changed_keys());
  while (loaded_changes_.empty()) {
    if (changed_keys_->empty()) return std::nullopt;
    std::vector<NodeDifference> changes;
    for (; !changed_keys_->empty() && changes.size() < load_count_; changed_keys_->pop_back())
      changes.push_back({.key = changed_keys_->back()});
    load_count_ = std::min(2 * load_count_, kMaxLoadedChangeCount);
    TRY(store::visit_in_parallel(changes.size(), [&](size_t begin, size_t end) {
      return load_changes(std::span(changes).subspan(begin, end - begin));
    }));
    std::erase_if(changes, [](const auto& change) { return !change.base && !change.target; });
    loaded_changes_.assign(changes.rbegin(), changes.rend());
  }
  NodeDifference change = std::move(loaded_changes_.back());
  loaded_changes_.pop_back();
  return change;
}

// Sets the nodes of `changes`, whose keys ascend.
Result<> NodeDifferences::load_changes(std::span<NodeDifference> changes) const {
  const auto [older, newer] = std::minmax({(base_ ? base_ : target_)->id(), target_->id()});
  VersionCursor cursor(volume_.get_state());
  for (NodeDifference& change : changes) {
    TRY_ASSIGN(const auto versions, cursor.read_versions(change.key, older, newer));
    for (const NodeVersion& version : versions) {
      if (is_visible(version, base_)) change.base = version.node;
      if (is_visible(version, target_)) change.target = version.node;
    }
  }
  return {};
}

bool NodeDifferences::is_visible(const NodeVersion& version, const SnapshotPin& snapshot) const {
  return snapshot && version.node->birth_epoch() <= snapshot->id() &&
         snapshot->id() < version.key.death_epoch &&
         !omitted_inodes_.contains({snapshot->id(), version.key.node.inode});
}

Result<std::vector<NodeKey>> NodeDifferences::compare_all_nodes() {
  for (const SnapshotPin& snapshot : {base_, target_}) {
    if (!snapshot) continue;
    TRY_ASSIGN(const VolumeScan scan, scan_volume(volume_, /*scrubs_data=*/false, snapshot));
    for (const auto& [id, inode] : scan.inodes) {
      if (!inode.is_malformed && !inode.has_hidden_pages) continue;
      if (snapshot->id() >= volume_.get_info().metadata->first_comparable_epoch()) {
        return make_error(ErrorCode::kNeedsRepair, "inode {} of snapshot {} is damaged",
                          std::to_underlying(id), snapshot->id());
      }
      omitted_inodes_.emplace(snapshot->id(), id);
    }
  }
  std::vector<NodeKey> keys;
  while (true) {
    TRY_ASSIGN(const store::KeyValue* entry, node_cursor_.read_next());
    if (entry == nullptr) return keys;
    const VersionKey key = parse_node_key(entry->key);
    TRY_ASSIGN(const NodePtr node, parse_node(entry->value));
    if (is_visible({key, node}, base_) != is_visible({key, node}, target_))
      keys.insert(keys.end(), {NodeKey::for_inode(key.node.inode), key.node});
    store::yield_to_users();
  }
}

Result<> NodeDifferences::load_changed_keys() {
  const VolumeState& state = volume_.get_state();
  std::vector<NodeKey> keys;
  if (is_salvage_) {
    TRY_ASSIGN(keys, compare_all_nodes());
  } else {
    const auto [older, newer] = std::minmax({base_->id(), target_->id()});
    TRY(store::for_each_key(state.get_store().get_index(),
                            make_change_range(state.get_id(), older, newer),
                            [&](const store::KeyValue& entry) -> Result<> {
                              const NodeKey key = parse_change_key(entry.key).node;
                              if (key.inode >= first_inode_) keys.push_back(key);
                              return {};
                            }));
  }
  std::ranges::sort(keys, std::greater());
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  is_sampled_ = keys.size() >= min_sampled_count_;
  if (is_sampled_) {
    const size_t sample_count = keys.size() / sample_stride_;
    for (size_t index = 0; index < sample_count; ++index)
      keys[index] = keys[index * sample_stride_];
    keys.resize(sample_count);
  }
  changed_keys_ = std::move(keys);
  return {};
}

Result<std::vector<Entry>> NodeDifferences::list_entries(const InodePtr& directory,
                                                         std::string_view after_name,
                                                         size_t max_count) const {
  View view(volume_.get_state(), SnapshotId{target_->id()});
  return volume::list_entries(view, directory, after_name, max_count);
}

Result<> NodeDifferences::read_extents(NodeKey page, Extents extents, store::CachePolicy policy,
                                       std::string& data) const {
  VolumeState& state = volume_.get_state();
  const uint32_t begin = extents.front().offset;
  const uint32_t end = extents.back().get_end();
  data.resize(end - begin);
  store::record_nightly_progress(static_cast<int64_t>(get_total_length(extents)));
  while (true) {
    BlobReads reads;
    TRY(plan_extent_reads(extents, begin, data, reads));
    Result<> result = execute_reads(state.get_store().get_blob_reader(), reads, policy);
    if (!result && result.error().code == ErrorCode::kIo)
      result = execute_reads_with_retries(state.get_store().get_blob_reader(), reads);
    if (result) return {};
    // The cleaner may have relocated a blob since the page was read.
    TRY_ASSIGN(const NodePtr node, View(state, SnapshotId{target_->id()}).get_node(page));
    const BlobSet failed_blobs = get_blobs(extents);
    extents = slice_extents(get_extents(node.get()), begin, end);
    if (get_blobs(extents) == failed_blobs || extents.empty()) return result;
  }
}

}  // namespace cellfs::volume
