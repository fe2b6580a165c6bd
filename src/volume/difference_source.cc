#include "volume/difference_source.h"

#include "base/clock.h"
#include "volume/entry_tree.h"
#include "volume/size_estimate.h"

namespace cellfs::volume {
namespace {

constexpr Duration kMaxEstimatedSnapshotAge = 5s;
constexpr uint32_t kMinListedTreeHeight = 2;  // From a few thousand entries.
constexpr size_t kListedEntryCount = 1024;

// Between two consecutive boundaries, each list has one extent or none.
std::vector<uint32_t> get_boundaries(const Extents& base, const Extents& target) {
  std::vector<uint32_t> boundaries;
  for (const Extents* extents : {&base, &target}) {
    for (const Extent& extent : *extents)
      boundaries.insert(boundaries.end(), {extent.offset, extent.get_end()});
  }
  std::ranges::sort(boundaries);
  boundaries.erase(std::unique(boundaries.begin(), boundaries.end()), boundaries.end());
  return boundaries;
}

}  // namespace

DifferenceSource::DifferenceSource(const Volume& volume, SnapshotId base,
                                   NodeDifferences differences)
    : differences_(std::move(differences)),
      encoder_([this](NodeKey page, const Extents& extents, std::string& data) {
        return differences_.read_extents(page, extents, store::CachePolicy::kNoFill, data);
      }) {
  differences_.enable_prefetching(store::CachePolicy::kNoFill);
  const VolumeInfo info = volume.get_info();
  pb::StreamHeader& header = *encoder_.get_records().emplace_back().mutable_header();
  header.set_volume_id(info.metadata->volume().id());
  header.set_volume_incarnation(info.metadata->volume().incarnation());
  header.set_volume_name(info.metadata->volume().name());
  header.set_base_snapshot_id(std::to_underlying(base));
  *header.mutable_snapshot() = differences_.get_target();
  *header.mutable_settings() = info.metadata->settings();
  header.set_repair_id(info.metadata->repair_id());
  header.set_next_inode(info.usage.next_inode);
  // Usage is not stored for each snapshot. A dump directly follows the creation of its snapshot.
  const bool is_current =
      header.snapshot().volume_version() == info.usage.version ||
      std::chrono::nanoseconds(get_wall_time_ns() - header.snapshot().creation_time_ns()) <
          kMaxEstimatedSnapshotAge;
  if (is_current) header.set_volume_bytes(estimate_stored_bytes(info.usage));
}

Result<std::optional<pb::StreamRecord>> DifferenceSource::read_record() {
  std::deque<pb::StreamRecord>& records = encoder_.get_records();
  while (records.empty() && !is_complete_)
    TRY(listed_directory_ ? encode_next_entries() : encode_next_node());
  if (records.empty()) return std::nullopt;
  pb::StreamRecord record = std::move(records.front());
  records.pop_front();
  return record;
}

Result<> DifferenceSource::encode_next_node() {
  TRY_ASSIGN(const std::optional<NodeDifference> difference, differences_.read_next());
  is_complete_ = !difference;
  if (is_complete_) encoder_.finish_inode();
  if (is_complete_ || difference->key.inode == listed_inode_) return {};
  const auto& [key, base, target] = *difference;
  if (key == NodeKey::for_inode(key.inode) && !base && is_directory(*target) &&
      target->tree_height() >= kMinListedTreeHeight) {
    listed_inode_ = key.inode;
    listed_directory_ = target;
    listed_name_.clear();
  }
  return encoder_.add_node(*difference);
}

Result<> DifferenceSource::encode_next_entries() {
  TRY_ASSIGN(std::vector<Entry> entries,
             differences_.list_entries(listed_directory_, listed_name_, kListedEntryCount));
  if (entries.size() < kListedEntryCount) listed_directory_.reset();
  if (!entries.empty()) listed_name_ = entries.back().name;
  for (Entry& entry : entries) encoder_.add_entry(entry, /*is_removed=*/false);
  return {};
}

Result<> DifferenceEncoder::add_node(const NodeDifference& difference) {
  const auto& [key, replaced, target] = difference;
  if (key.inode != inode_) finish_inode();
  if (key == NodeKey::for_inode(key.inode)) add_inode(difference);
  if (key.inode != inode_) {
    return make_error(ErrorCode::kCorrupt, "node {} of inode {} has no inode", key.node,
                      std::to_underlying(key.inode));
  }
  // A receiver erases an inode whose type changes, as it can in a restore.
  const pb::Node* const base = has_new_type_ ? nullptr : replaced.get();
  if (inode_type_ == pb::FILE_TYPE_DIRECTORY) {
    compare_leaves(base, target.get(), base_entries_, target_entries_);
  } else if (inode_type_ == pb::FILE_TYPE_REGULAR && key.is_page()) {
    // The inode's record has already dropped the data beyond its size.
    const Extents base_extents =
        slice_extents(get_extents(base), 0, clamp_to_page(file_size_, key.get_page()));
    return add_page(key.get_page() * kPageBytes, base_extents, get_extents(target.get()));
  }
  return {};
}

void DifferenceEncoder::add_inode(const NodeDifference& difference) {
  const NodePtr& node = difference.target;
  inode_ = difference.key.inode;
  inode_type_ = node ? node->attributes().type() : pb::FILE_TYPE_UNSPECIFIED;
  has_new_type_ = difference.base && difference.base->attributes().type() != inode_type_;
  file_size_ = node ? node->attributes().size() : 0;
  if (!node) return records_.emplace_back().set_removed_inode(std::to_underlying(inode_));
  pb::StreamInode& record = *records_.emplace_back().mutable_inode();
  *record.mutable_attributes() = node->attributes();
  if (node->has_acl()) *record.mutable_acl() = node->acl();
  *record.mutable_extended_attributes() = node->extended_attributes();
  // Only a transaction hides pages, and their nodes do not change.
  if (difference.base && difference.base->hidden_page_end() == 0 && node->hidden_page_end() != 0) {
    add_range(node->hidden_page_begin() * kPageBytes)
        .set_hole_length((node->hidden_page_end() - node->hidden_page_begin()) * kPageBytes);
  }
}

void DifferenceEncoder::add_entry(Entry& entry, bool is_removed) {
  pb::StreamEntry& record = *records_.emplace_back().mutable_entry();
  record.set_name(std::move(entry.name));
  if (is_removed) return;
  record.set_inode(std::to_underlying(entry.inode));
  record.set_type(entry.type);
}

void DifferenceEncoder::finish_inode() {
  std::ranges::sort(base_entries_, {}, &Entry::name);
  std::ranges::sort(target_entries_, {}, &Entry::name);
  auto base = base_entries_.begin();
  for (Entry& entry : target_entries_) {
    while (base != base_entries_.end() && base->name < entry.name) add_entry(*base++, true);
    const bool existed = base != base_entries_.end() && base->name == entry.name;
    if (!existed || *base != entry) add_entry(entry, false);
    if (existed) ++base;
  }
  while (base != base_entries_.end()) add_entry(*base++, true);
  base_entries_.clear();
  target_entries_.clear();
}

Result<> DifferenceEncoder::add_page(uint64_t page_offset, const Extents& base,
                                     const Extents& target) {
  const std::vector<uint32_t> boundaries = get_boundaries(base, target);
  Extents changed_run;
  for (size_t index = 1; index < boundaries.size(); ++index) {
    const uint32_t begin = boundaries[index - 1];
    const uint32_t end = boundaries[index];
    const Extents before = slice_extents(base, begin, end);
    const Extents after = slice_extents(target, begin, end);
    if (!after.empty() && (before.empty() || before[0].blob != after[0].blob ||
                           before[0].blob_offset != after[0].blob_offset)) {
      changed_run.push_back(after[0]);
      continue;
    }
    TRY(add_data(page_offset, std::exchange(changed_run, {})));
    if (after.empty() && !before.empty())
      add_range(page_offset + begin).set_hole_length(end - begin);
  }
  return add_data(page_offset, changed_run);
}

Result<> DifferenceEncoder::add_data(uint64_t page_offset, const Extents& extents) {
  if (extents.empty()) return {};
  const uint64_t offset = page_offset + extents.front().offset;
  const uint64_t length = get_total_length(extents);
  std::string data;
  const Result<> result =
      read_data_(NodeKey::for_page(inode_, page_offset / kPageBytes), extents, data);
  if (result) {
    add_range(offset).set_data(std::move(data));
  } else if (result.error().code != ErrorCode::kIo) {
    return result;
  } else if (extents.size() == 1) {
    pb::StreamRange& range = add_range(offset);
    range.set_damaged_length(length);
    range.set_is_lost(extents.front().is_lost());
  } else {
    for (const Extent& extent : extents) TRY(add_data(page_offset, {extent}));
  }
  return {};
}

pb::StreamRange& DifferenceEncoder::add_range(uint64_t offset) {
  pb::StreamRange& range = *records_.emplace_back().mutable_range();
  range.set_offset(offset);
  return range;
}

}  // namespace cellfs::volume
