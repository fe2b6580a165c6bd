#include "volume/check/copy_repair.h"

#include <ranges>

#include "store/cursor.h"
#include "volume/check/defects.h"
#include "volume/check/inode_rebuild.h"
#include "volume/entry_tree.h"
#include "volume/staging.h"

namespace cellfs::volume {
namespace {

constexpr size_t kMaxBatchRecordCount = 512;
constexpr size_t kMaxBatchBytes = 2 * kMiB;

bool has_snapshot(const pb::StoredCopyInfo& copy, const pb::Snapshot& snapshot) {
  return std::ranges::any_of(copy.snapshots(), [&](const pb::Snapshot& own) {
    return own.id() == snapshot.id() && own.creation_time_ns() == snapshot.creation_time_ns();
  });
}

bool is_intact(const VolumeScan& scan, InodeId inode) {
  const auto found = scan.inodes.find(inode);
  return found != scan.inodes.end() && !found->second.is_malformed;
}

}  // namespace

Result<> CopyRepair::find_losses(const pb::StoredCopyInfo& copy, bool is_prefix) {
  TRY(erase_incomplete_inode(volume_, guard_));
  TRY_ASSIGN(scan_, scan_volume(volume_, /*scrubs_data=*/false));
  if (!scan_.recorded_usage)
    return make_error(ErrorCode::kClaimed, "the volume is receiving a change stream");
  paths_.emplace(scan_);
  for (const auto& [directory, inode] : scan_.inodes) {
    scan_.visit_entries(directory, [&](const Entry& entry) {
      if (!is_intact(scan_, entry.inode)) progress_.names.emplace(entry.inode, entry.name);
    });
  }
  next_inode_ = compute_usage(scan_).next_inode;
  copy_version_ = copy.volume_version();
  const uint64_t version = scan_.recorded_usage->version;
  if (version < scan_.max_version) return {};  // The version is lost, so it proves nothing.
  is_prefix &= copy_version_ <= version;
  if (is_prefix) common_version_ = copy_version_;
  if (common_version_ == version) {
    base_version_ = version;
    return {};
  }
  const auto metadata = volume_.get_info().metadata;
  for (const pb::Snapshot& snapshot : metadata->snapshots() | std::views::reverse) {
    if (snapshot.id() < metadata->first_comparable_epoch()) break;
    if (snapshot.volume_version() > common_version_ && !has_snapshot(copy, snapshot)) continue;
    const Result<SnapshotPin> pin = volume_.pin_snapshot(SnapshotId{snapshot.id()});
    if (!pin) continue;
    common_version_ = std::max(common_version_, snapshot.volume_version());
    if (!metadata->has_intact_change_keys()) break;
    base_version_ = snapshot.volume_version();
    return load_changed_inodes(SnapshotId{snapshot.id()});
  }
  return {};
}

Result<> CopyRepair::load_changed_inodes(SnapshotId base) {
  const VolumeState& state = volume_.get_state();
  const std::lock_guard lock(state.get_context().history_mutex);
  return store::for_each_key(
      state.get_store().get_index(),
      make_change_range(state.get_id(), std::to_underlying(base), kLiveEpoch),
      [&](const store::KeyValue& entry) -> Result<> {
        changed_inodes_.insert(parse_change_key(entry.key).node.inode);
        return {};
      });
}

Result<> CopyRepair::add_record(pb::StreamRecord& record) {
  if (record.has_header()) {
    const pb::StreamHeader& header = record.header();
    next_inode_ = std::max(next_inode_, header.next_inode());
    if (header.snapshot().volume_version() == copy_version_) return {};
    return make_error(ErrorCode::kConflict, "the copy no longer has version {}", copy_version_);
  }
  if (record.has_inode()) begin_inode(*record.mutable_inode()->mutable_attributes());
  if (record.has_entry()) {
    const Entry entry{record.entry().name(), InodeId{record.entry().inode()},
                      record.entry().type()};
    const auto directory = entries_by_directory_.find(inode_);
    if (directory != entries_by_directory_.end()) directory->second.push_back(entry);
    if (!is_intact(scan_, inode_)) progress_.names.emplace(entry.inode, entry.name);
  }
  if (target_ == InodeId{}) return {};
  batch_bytes_ += record.ByteSizeLong();
  batch_.emplace_back(target_, std::move(record));
  if (batch_.size() < kMaxBatchRecordCount && batch_bytes_ < kMaxBatchBytes) return {};
  return commit_batch(target_);
}

void CopyRepair::begin_inode(pb::Attributes& attributes) {
  inode_ = InodeId{attributes.inode()};
  target_ = {};
  if (attributes.version() > common_version_) diverged_inodes_.insert(inode_);
  if (attributes.link_count() == 0 || is_intact(scan_, inode_)) return;
  const std::string path = paths_->get_path(inode_);
  if (attributes.version() <= base_version_ && !changed_inodes_.contains(inode_)) {
    target_ = inode_;
    return progress_.actions.push_back(fmt::format("{}: taken from the standby", path));
  }
  const bool was_deleted =
      inode_ != kRootInode && !scan_.inodes.contains(inode_) && !progress_.names.contains(inode_);
  if (was_deleted) return;
  if (attributes.type() == pb::FILE_TYPE_DIRECTORY) {
    entries_by_directory_.try_emplace(inode_);
    return progress_.actions.push_back(
        fmt::format("{}: the names of unchanged entries are taken from the standby", path));
  }
  target_ = InodeId{next_inode_++};
  attributes.set_inode(std::to_underlying(target_));
  originals_by_duplicate_[target_] = inode_;
  progress_.actions.push_back(fmt::format(
      "{}: the standby's copy may be out of date, and becomes inode {}", path, attributes.inode()));
}

Result<> CopyRepair::finish_stream() {
  return batch_.empty() && !has_committed_ ? Result<>() : commit_batch({});
}

Result<> CopyRepair::commit_batch(InodeId incomplete_inode) {
  TRY(volume_.get_state().get_store().wait_for_space(store::SpaceUse::kMetadata));
  const auto batch = std::exchange(batch_, {});
  batch_bytes_ = 0;
  return commit_repair([&](Transaction& transaction) -> Result<> {
    ChangeSet& changes = transaction.get_change_set();
    changes.mark_received();
    changes.edit_metadata().set_incomplete_inode(std::to_underlying(incomplete_inode));
    for (const auto& [inode, record] : batch) {
      if (record.has_inode()) TRY(erase_all_nodes(changes, inode));
      TRY(apply_record(changes, inode, record, store::Stream::kLog));
    }
    return {};
  });
}

Result<> CopyRepair::commit_repair(const TransactionHook& body) {
  TRY(volume_.mutate_and_wait([&](Transaction& transaction) -> Result<> {
    TRY(run_hook(guard_, transaction));
    if (!has_committed_) TRY(begin_repair(transaction, scan_.snapshot));
    ChangeSet& changes = transaction.get_change_set();
    changes.raise_version();
    changes.get_usage().next_inode = std::max(changes.get_usage().next_inode, next_inode_);
    return body(transaction);
  }));
  has_committed_ = true;
  return {};
}

Result<RepairProgress> CopyRepair::restore_names() {
  TRY(erase_incomplete_inode(volume_, guard_));
  // Every link, rename and removal of a name gives its inode a new version. So does a rebuild.
  View view(volume_.get_state(), kLiveView);
  for (auto& [directory, entries] : entries_by_directory_) {
    for (Entry& entry : std::exchange(entries, {})) {
      TRY_ASSIGN(const NodePtr child, view.get_node(NodeKey::for_inode(entry.inode)));
      if (child && child->attributes().version() <= common_version_ &&
          !diverged_inodes_.contains(entry.inode)) {
        entries.push_back(std::move(entry));
      }
    }
  }
  for (const auto& [directory, entries] : entries_by_directory_)
    TRY(rebuild_directory(directory, entries));
  for (const auto& [duplicate, original] : originals_by_duplicate_)
    progress_.names[duplicate] = progress_.names[original];
  if (!has_committed_) progress_.actions.clear();
  return std::move(progress_);
}

Result<> CopyRepair::rebuild_directory(InodeId directory, std::span<const Entry> entries) {
  // The copy's ACL may grant rights that were revoked since.
  TRY(commit_repair([&](Transaction& transaction) -> Result<> {
    ChangeSet& changes = transaction.get_change_set();
    TRY_ASSIGN(const NodePtr node, changes.get_node(NodeKey::for_inode(directory)));
    if (!node) TRY(add_private_inode(changes, directory, pb::FILE_TYPE_DIRECTORY));
    return {};
  }));
  TRY(commit_repair([&](Transaction& transaction) {
    return rebuild_inode(transaction.get_change_set(), directory);
  }));
  for (size_t first = 0; first < entries.size(); first += kMaxBatchRecordCount) {
    TRY(commit_repair([&](Transaction& transaction) -> Result<> {
      ChangeSet& changes = transaction.get_change_set();
      for (const Entry& entry : entries.subspan(first) | std::views::take(kMaxBatchRecordCount)) {
        TRY_ASSIGN(const InodePtr owner, changes.get_inode(directory));
        TRY_ASSIGN(const auto existing, find_entry(changes, owner, entry.name));
        if (!existing && is_directory(*owner)) TRY(put_entry(changes, directory, entry));
      }
      return {};
    }));
  }
  return {};
}

}  // namespace cellfs::volume
