#include "volume/check/volume_scan.h"

#include <ranges>

#include "store/background_work.h"
#include "volume/entry_tree.h"
#include "volume/inode_changes.h"
#include "volume/node_differences.h"

namespace cellfs::volume {
namespace {

// Takes the nodes of one inode in key order, and checks that they agree.
class InodeScanner {
 public:
  void add_node(NodeKey key, const pb::Node& node, VolumeScan& scan) {
    if (key.node == 0) {
      const pb::Attributes& attributes = node.attributes();
      inode_ = {attributes.type(), attributes.link_count(), InodeId{attributes.parent()},
                get_inode_id(node) != key.inode, node.hidden_page_end() != 0};
      size_ = attributes.size();
      metadata_bytes_ = get_metadata_bytes(node);
      recorded_bytes_ = attributes.allocated_bytes();
    } else {
      present_nodes_.push_back(key.node);
    }
    if (inode_.type == pb::FILE_TYPE_DIRECTORY && node.tree_height() == 0) {
      if (!node.entries().empty()) scan.directory_leaves.emplace(key.inode, node.entries());
    } else {
      for (const Entry& entry : get_node_entries(node)) add_reference(node, entry);
    }
    uint32_t previous_end = 0;
    for (const Extent& extent : get_extents(&node)) {
      inode_.is_malformed |=
          extent.offset < previous_end || key.get_page() * kPageBytes + extent.get_end() > size_;
      previous_end = extent.get_end();
      allocated_bytes_ += extent.length;
    }
  }

  void finish(InodeId id, VolumeScan& scan) {
    std::ranges::sort(referenced_nodes_);
    inode_.is_malformed |= inode_.type == pb::FILE_TYPE_UNSPECIFIED ||
                           referenced_nodes_ != present_nodes_ ||
                           allocated_bytes_ != recorded_bytes_;
    scan.used_bytes += allocated_bytes_ + metadata_bytes_;
    scan.inodes.emplace_hint(scan.inodes.end(), id, inode_);
  }

 private:
  void add_reference(const pb::Node& node, const Entry& entry) {
    const uint64_t value = std::to_underlying(entry.inode);
    if (node.tree_height() > 0) {
      referenced_nodes_.push_back(value);
    } else {
      referenced_nodes_.push_back(NodeKey::for_page({}, value).node);
    }
  }

  ScannedInode inode_;
  uint64_t size_ = 0;
  uint64_t recorded_bytes_ = 0;
  uint64_t allocated_bytes_ = 0;
  uint64_t metadata_bytes_ = 0;
  std::vector<uint64_t> present_nodes_;
  std::vector<uint64_t> referenced_nodes_;
};

Result<> scrub_extents(const NodeDifferences& nodes, NodeKey page, const Extents& extents,
                       VolumeScan& scan) {
  std::string data;
  const auto is_intact = [&](const Extents& parts) -> Result<bool> {
    const Result<> result = nodes.read_extents(page, parts, store::CachePolicy::kBypass, data);
    if (!result && result.error().code != ErrorCode::kIo) return std::unexpected(result.error());
    return result.has_value();
  };
  if (extents.empty()) return {};
  scan.scrubbed_bytes += get_total_length(extents);
  if (extents.size() > 1) {
    TRY_ASSIGN(const bool is_page_intact, is_intact(extents));
    if (is_page_intact) return {};
  }
  for (const Extent& extent : extents) {
    TRY_ASSIGN(const bool is_extent_intact, is_intact({extent}));
    if (is_extent_intact) continue;
    pb::DamagedRange& range = scan.damaged_ranges.emplace_back();
    range.set_inode(std::to_underlying(page.inode));
    range.set_offset(page.get_page() * kPageBytes + extent.offset);
    range.set_length(extent.length);
    if (extent.is_lost()) continue;
    range.set_blob_offset(range.offset() - extent.blob_offset);
    range.set_blob_length(extent.blob.size);
  }
  return {};
}

// Reads the data of `older` that `newer` does not share.
Result<> scrub_difference(const Volume& volume, const SnapshotPin& newer, const SnapshotPin& older,
                          VolumeScan& scan) {
  TRY_ASSIGN(NodeDifferences nodes,
             NodeDifferences::open(volume, SnapshotId{newer->id()}, SnapshotId{older->id()}));
  nodes.enable_prefetching(store::CachePolicy::kBypass);
  while (true) {
    TRY_ASSIGN(const std::optional<NodeDifference> node, nodes.read_next());
    if (!node) return {};
    const BlobSet shared_blobs = get_blobs(get_extents(node->base.get()));
    Extents extents;
    for (const Extent& extent : get_extents(node->target.get())) {
      if (!extent.is_lost() && !contains_blob(shared_blobs, extent.blob)) extents.push_back(extent);
    }
    TRY(scrub_extents(nodes, node->key, extents, scan));
    store::yield_to_users();
  }
}

}  // namespace

Result<VolumeScan> scan_volume(const Volume& volume, bool scrubs_data, SnapshotPin snapshot) {
  VolumeScan scan;
  scan.snapshot = std::move(snapshot);
  const auto take_snapshot = [&](Transaction& transaction) -> Result<> {
    TRY_ASSIGN(scan.snapshot, transaction.create_snapshot());
    if (!transaction.get_metadata().has_staging()) scan.recorded_usage = transaction.get_usage();
    return {};
  };
  if (!scan.snapshot) TRY(volume.mutate_and_wait(take_snapshot));
  TRY_ASSIGN(NodeDifferences nodes,
             NodeDifferences::open(volume, {}, SnapshotId{scan.snapshot->id()}));
  if (scrubs_data) nodes.enable_prefetching(store::CachePolicy::kBypass);
  TRY_ASSIGN(std::optional<NodeDifference> node, nodes.read_next());
  while (node) {
    const InodeId inode = node->key.inode;
    InodeScanner scanner;
    while (node && node->key.inode == inode) {
      scan.max_version = std::max(scan.max_version, node->target->attributes().version());
      scanner.add_node(node->key, *node->target, scan);
      if (scrubs_data) TRY(scrub_extents(nodes, node->key, get_extents(node->target.get()), scan));
      store::yield_to_users();
      TRY_ASSIGN(node, nodes.read_next());
    }
    scanner.finish(inode, scan);
  }
  scan.has_lost_metadata = volume.get_info().metadata->has_lost_metadata();
  if (!scan.damaged_ranges.empty()) {
    const PathIndex paths(scan);
    for (pb::DamagedRange& range : scan.damaged_ranges)
      range.set_path(paths.get_path(InodeId{range.inode()}));
  }
  return scan;
}

Result<> scrub_older_snapshots(const Volume& volume, VolumeScan& scan) {
  const auto metadata = volume.get_info().metadata;
  SnapshotPin newer = scan.snapshot;
  for (const pb::Snapshot& snapshot : metadata->snapshots() | std::views::reverse) {
    if (snapshot.id() >= newer->id() || snapshot.labels().empty()) continue;
    const Result<SnapshotPin> older = volume.pin_snapshot(SnapshotId{snapshot.id()});
    if (!older && older.error().code == ErrorCode::kStale) continue;
    TRY(older);
    const size_t known_count = scan.damaged_ranges.size();
    TRY(scrub_difference(volume, std::exchange(newer, *older), *older, scan));
    if (scan.damaged_ranges.size() == known_count) continue;
    TRY_ASSIGN(const VolumeScan structure, scan_volume(volume, /*scrubs_data=*/false, *older));
    const PathIndex paths(structure);
    for (pb::DamagedRange& range : scan.damaged_ranges | std::views::drop(known_count)) {
      range.set_path(paths.get_path(InodeId{range.inode()}));
      range.set_snapshot_id(snapshot.id());
      range.set_snapshot_label(snapshot.labels(0));
    }
  }
  return {};
}

void VolumeScan::visit_entries(InodeId directory,
                               const std::function<void(const Entry&)>& visit) const {
  pb::Node node;
  for (auto [leaf, end] = directory_leaves.equal_range(directory); leaf != end; ++leaf) {
    node.set_entries(leaf->second);
    for (const Entry& entry : get_node_entries(node)) visit(entry);
  }
}

PathIndex::PathIndex(const VolumeScan& scan) {
  std::vector<InodeId> directories{kRootInode};
  while (!directories.empty()) {
    const InodeId directory = directories.back();
    directories.pop_back();
    scan.visit_entries(directory, [&](const Entry& entry) {
      if (links_.try_emplace(entry.inode, directory, entry.name).second)
        directories.push_back(entry.inode);
    });
  }
}

std::string PathIndex::get_path(InodeId inode) const {
  if (inode == kRootInode) return "/";
  if (!links_.contains(inode)) return fmt::format("inode {}", std::to_underlying(inode));
  std::string path;
  while (inode != kRootInode) {
    const auto& [directory, name] = links_.at(inode);
    path = fmt::format("/{}{}", name, path);
    inode = directory;
  }
  return path;
}

}  // namespace cellfs::volume
