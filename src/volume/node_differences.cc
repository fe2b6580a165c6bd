#include "volume/node_differences.h"

#include "volume/file_data.h"

namespace cellfs::volume {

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
           make_volume_range(volume.get_state().get_id(), VolumeTable::kNodes).end}) {}

Result<std::optional<NodeDifference>> NodeDifferences::read_next() {
  TRY_ASSIGN(std::optional<NodeDifference> difference,
             base_ ? read_next_change() : read_next_node());
  // A removed volume loses its keys in spite of pins, which must not pass for the end.
  if (!difference) TRY(volume_.get_state().check_view(kLiveView));
  return difference;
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
  while (!changed_keys_->empty()) {
    const NodeKey key = changed_keys_->back();
    changed_keys_->pop_back();
    TRY_ASSIGN(NodePtr base, View(volume_.get_state(), SnapshotId{base_->id()}).get_node(key));
    TRY_ASSIGN(NodePtr target, View(volume_.get_state(), SnapshotId{target_->id()}).get_node(key));
    if (base || target) return NodeDifference{key, std::move(base), std::move(target)};
  }
  return std::nullopt;
}

Result<> NodeDifferences::load_changed_keys() {
  const VolumeState& state = volume_.get_state();
  const auto [older, newer] = std::minmax({base_->id(), target_->id()});
  std::vector<NodeKey> keys;
  TRY(store::for_each_key(state.get_store().get_index(),
                          make_change_range(state.get_id(), older, newer),
                          [&](const store::KeyValue& entry) -> Result<> {
                            const NodeKey key = parse_change_key(entry.key).node;
                            if (key.inode >= first_inode_) keys.push_back(key);
                            return {};
                          }));
  std::ranges::sort(keys, std::greater());
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  changed_keys_ = std::move(keys);
  return {};
}

Result<> NodeDifferences::read_extents(NodeKey page, Extents extents, store::CachePolicy policy,
                                       std::string& data) const {
  VolumeState& state = volume_.get_state();
  const uint32_t begin = extents.front().offset;
  const uint32_t end = extents.back().get_end();
  data.resize(end - begin);
  while (true) {
    BlobReads reads;
    TRY(plan_extent_reads(extents, begin, data, reads));
    Result<> result = execute_reads(state.get_store().get_blob_reader(), reads, policy);
    if (result) return {};
    // The cleaner may have relocated a blob since the page was read.
    TRY_ASSIGN(const NodePtr node, View(state, SnapshotId{target_->id()}).get_node(page));
    const BlobSet failed_blobs = get_blobs(extents);
    extents = slice_extents(get_extents(node.get()), begin, end);
    if (get_blobs(extents) == failed_blobs || extents.empty()) return result;
  }
}

}  // namespace cellfs::volume
