#include "volume/staging.h"

#include "volume/deferred_erasure.h"
#include "volume/entry_tree.h"
#include "volume/file_data.h"
#include "volume/inode_changes.h"

namespace cellfs::volume {
namespace {

constexpr size_t kRollbackBatchSize = 512;

Result<> begin_staging(ChangeSet& changes, const pb::StreamHeader& header) {
  pb::VolumeMetadata& metadata = changes.edit_metadata();
  const VolumeUsage& usage = changes.get_usage();
  const pb::Snapshot& last = metadata.snapshots().empty() ? pb::Snapshot::default_instance()
                                                          : *metadata.snapshots().rbegin();
  const Epoch base = header.base_snapshot_id();
  const bool is_unchanged =
      base == 0 ? usage.file_count == 0 : usage.version == last.volume_version();
  if (metadata.has_staging() || last.id() != base || !is_unchanged) {
    return make_error(ErrorCode::kConflict,
                      "the contents of volume {} are not those of the stream's base snapshot {}",
                      metadata.volume().id(), base);
  }
  pb::Staging& staging = *metadata.mutable_staging();
  staging.set_base_snapshot_id(base);
  staging.set_base_used_bytes(usage.used_bytes);
  staging.set_base_file_count(usage.file_count);
  return set_staging_target(changes, header);
}

Result<> check_accepts_records(const ChangeSet& changes) {
  // Without a header, both IDs are 0.
  const pb::Staging& staging = changes.get_metadata().staging();
  if (staging.snapshot().id() != staging.base_snapshot_id() && !staging.is_sealed()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a record follows no header that names a new snapshot");
}

Result<> stage_removal(ChangeSet& changes, InodeId inode) {
  TRY_ASSIGN(const NodePtr node, changes.get_node(NodeKey::for_inode(inode)));
  return node ? erase_inode(changes, inode) : Result<>();
}

Result<> stage_inode(ChangeSet& changes, const pb::StreamInode& record) {
  const pb::Attributes& attributes = record.attributes();
  const InodeId inode{attributes.inode()};
  const NodeKey key = NodeKey::for_inode(inode);
  VolumeUsage& usage = changes.get_usage();
  if (attributes.inode() >= usage.next_inode) changes.create_node(key);  // Saves a read.
  usage.next_inode = std::max(usage.next_inode, attributes.inode() + 1);

  TRY_ASSIGN(pb::Node * node, changes.edit_node(key));
  if (node->has_attributes() && node->attributes().type() != attributes.type()) {
    TRY(erase_inode(changes, inode));
    node = &changes.create_node(key);
  }
  if (!node->has_attributes()) {
    ++usage.file_count;
  } else if (attributes.type() == pb::FILE_TYPE_REGULAR) {
    if (node->attributes().link_count() == 0) TRY(set_is_orphan(changes, inode, false));
    TRY(erase_visible_data(changes, inode, attributes.size(), node->attributes().size()));
  }
  if (attributes.link_count() == 0) TRY(set_is_orphan(changes, inode, true));

  edit_charged_metadata(changes, *node, [&] {
    const uint64_t allocated_bytes = node->attributes().allocated_bytes();
    *node->mutable_attributes() = attributes;
    node->mutable_attributes()->set_allocated_bytes(allocated_bytes);
    node->clear_acl();
    if (record.has_acl()) *node->mutable_acl() = record.acl();
    *node->mutable_extended_attributes() = record.extended_attributes();
  });
  return {};
}

Result<> stage_entry(ChangeSet& changes, InodeId directory, const pb::StreamEntry& entry) {
  TRY(changes.get_directory(directory));
  if (entry.name().size() > kMaxNameBytes)
    return make_error(ErrorCode::kNameTooLong, "an entry's name has {} bytes", entry.name().size());
  if (entry.inode() == 0) return erase_entry(changes, directory, entry.name());
  return put_entry(changes, directory, {entry.name(), InodeId{entry.inode()}, entry.type()});
}

Result<> stage_range(ChangeSet& changes, InodeId file, const pb::StreamRange& range,
                     store::Stream stream) {
  TRY_ASSIGN(const InodePtr inode, changes.get_regular_file(file));
  const uint64_t end = range.offset() + stream::get_range_length(range);
  if (!range.has_data() && !range.has_damaged_length())
    return erase_visible_data(changes, file, range.offset(), end);
  // A standby may have missed the steps that erased these pages in its primary.
  if (!check_no_hidden_pages(*inode, range.offset(), end))
    TRY(erase_hidden_pages(changes, file, SIZE_MAX, (end + kPageBytes - 1) / kPageBytes));
  return range.has_data() ? write_data(changes, file, range.offset(), range.data(), stream)
                          : mark_data_lost(changes, file, range.offset(), end);
}

// `change` names the version that the stream replaced. Without a base, there is none.
Result<> roll_back_node(ChangeSet& changes, const VersionKey& change, bool has_base) {
  NodePtr old_node;
  if (has_base) {
    TRY_ASSIGN(old_node, changes.get_state().load_version(change));
    if (old_node) changes.erase_old_version({change, old_node});
    changes.erase_change_key(change);
    // A node that was erased, and created again in a later epoch, has a second change.
    if (!old_node) {
      const SnapshotId base{changes.get_metadata().staging().base_snapshot_id()};
      TRY_ASSIGN(old_node, View(changes.get_state(), base).get_node(change.node));
    }
  }
  if (change.node == NodeKey::for_inode(change.node.inode)) {
    TRY(set_is_orphan(changes, change.node.inode,
                      old_node && old_node->attributes().link_count() == 0));
  }
  return changes.replace_live_version(change.node, old_node);
}

}  // namespace

Result<> set_staging_target(ChangeSet& changes, const pb::StreamHeader& header) {
  pb::VolumeMetadata& metadata = changes.edit_metadata();
  const Epoch base = header.base_snapshot_id();
  const Epoch target = header.snapshot().id();
  const bool is_empty =
      base != 0 && target == base && base == metadata.staging().base_snapshot_id();
  if ((target < metadata.epoch() && !is_empty) || target >= kLiveEpoch / 2) {
    return make_error(ErrorCode::kConflict, "snapshot {} cannot follow epoch {} of volume {}",
                      target, metadata.epoch(), metadata.volume().id());
  }
  pb::Staging& staging = *metadata.mutable_staging();
  *staging.mutable_snapshot() = header.snapshot();
  staging.mutable_snapshot()->clear_labels();
  *staging.mutable_settings() = header.settings();
  staging.set_next_inode(header.next_inode());
  staging.set_repair_id(header.repair_id());
  return {};
}

Result<> stage_record(ChangeSet& changes, InodeId inode, const pb::StreamRecord& record,
                      store::Stream stream) {
  if (record.has_header()) return begin_staging(changes, record.header());
  TRY(check_accepts_records(changes));
  return apply_record(changes, inode, record, stream);
}

Result<> apply_record(ChangeSet& changes, InodeId inode, const pb::StreamRecord& record,
                      store::Stream stream) {
  switch (record.record_case()) {
    case pb::StreamRecord::kInode:
      return stage_inode(changes, record.inode());
    case pb::StreamRecord::kRemovedInode:
      return stage_removal(changes, InodeId{record.removed_inode()});
    case pb::StreamRecord::kEntry:
      return stage_entry(changes, inode, record.entry());
    case pb::StreamRecord::kRange:
      return stage_range(changes, inode, record.range(), stream);
    default:
      return make_error(ErrorCode::kInvalidArgument, "unknown type of stream record");
  }
}

Result<bool> stage_truncation_step(ChangeSet& changes, InodeId file, uint64_t size) {
  TRY(check_accepts_records(changes));
  TRY_ASSIGN(const NodePtr node, changes.get_node(NodeKey::for_inode(file)));
  if (!node || !is_large_file(*node)) return true;
  TRY_ASSIGN(const auto next_page,
             erase_pages(changes, file, size, kMaxFileBytes, kErasureStepPageCount));
  return !next_page;
}

Result<SnapshotPin> publish_staging(ChangeSet& changes) {
  pb::VolumeMetadata& metadata = changes.edit_metadata();
  const pb::Staging staging = metadata.staging();
  if (!staging.is_sealed())
    return make_error(ErrorCode::kConflict, "volume {} has no sealed stream",
                      metadata.volume().id());
  metadata.clear_staging();
  *metadata.mutable_settings() = staging.settings();
  metadata.set_repair_id(staging.repair_id());
  VolumeUsage& usage = changes.get_usage();
  usage.next_inode = std::max(usage.next_inode, staging.next_inode());
  const bool is_new = staging.snapshot().id() != staging.base_snapshot_id();
  if (is_new) {
    *metadata.add_snapshots() = staging.snapshot();
    metadata.set_epoch(staging.snapshot().id() + 1);
    usage.version = staging.snapshot().volume_version();
  }
  return changes.get_state().pin_latest_snapshot(staging.snapshot(), is_new);
}

Result<> StagingRollback::mutate(const std::function<Result<>(ChangeSet&)>& body) const {
  return volume_.mutate_and_wait([&](Transaction& transaction) -> Result<> {
    TRY(run_hook(guard_, transaction));
    return transaction.get_metadata().has_staging() ? body(transaction.get_change_set())
                                                    : Result<>();
  });
}

Result<bool> StagingRollback::run_step() {
  VolumeState& state = volume_.get_state();
  if (!staging_) {
    TRY(mutate([&](ChangeSet& changes) -> Result<> {
      changes.edit_metadata().mutable_staging()->set_is_sealed(false);
      staging_ = changes.get_metadata().staging();
      const Epoch base = staging_->base_snapshot_id();
      range_ = base != 0 ? make_change_range(state.get_id(), base, kLiveEpoch)
                         : make_volume_range(state.get_id(), VolumeKeyspace::kNodes);
      return {};
    }));
    return staging_.has_value();
  }
  if (range_.is_empty()) {
    TRY(mutate([&](ChangeSet& changes) -> Result<> {
      changes.get_usage().used_bytes = staging_->base_used_bytes();
      changes.get_usage().file_count = staging_->base_file_count();
      changes.edit_metadata().clear_staging();
      return {};
    }));
    return false;
  }
  const bool has_base = staging_->base_snapshot_id() != 0;
  state.get_store().wait_for_log_admission(state.get_maintenance_account());  // Without the lock.
  const std::lock_guard lock(state.get_context().history_mutex);
  TRY_ASSIGN(const auto entries, state.get_store().get_index().scan(range_, kRollbackBatchSize));
  TRY(mutate([&](ChangeSet& changes) -> Result<> {
    for (const store::KeyValue& entry : entries) {
      TRY(roll_back_node(
          changes, has_base ? parse_change_key(entry.key) : parse_node_key(entry.key), has_base));
    }
    return {};
  }));
  return true;
}

Result<> roll_back_staging(const Volume& volume, const TransactionHook& guard) {
  StagingRollback rollback(volume, guard);
  while (true) {
    TRY_ASSIGN(const bool has_more, rollback.run_step());
    if (!has_more) return {};
  }
}

TransactionHook make_staging_guard(uint64_t generation, TransactionHook guard) {
  return [generation, guard = std::move(guard)](Transaction& transaction) -> Result<> {
    if (transaction.get_change_set().get_state().staging_generation != generation) {
      return make_error(ErrorCode::kFenced, "another change stream has replaced this one");
    }
    return run_hook(guard, transaction);
  };
}

}  // namespace cellfs::volume
