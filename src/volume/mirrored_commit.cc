#include "volume/mirrored_commit.h"

#include <algorithm>
#include <utility>

#include "volume/deferred_erasure.h"
#include "volume/difference_source.h"
#include "volume/receiver.h"
#include "volume/staging.h"

namespace cellfs::volume {
namespace {

constexpr size_t kMinBulkRangeBytes = 128 * kKiB;
constexpr size_t kMaxSharedChangeCount = 256;  // The log's thread publishes them without a pause.

pb::VolumeMetadata select_mirrored_fields(const pb::VolumeMetadata& metadata) {
  pb::VolumeMetadata selected;
  *selected.mutable_settings() = metadata.settings();
  *selected.mutable_snapshots() = metadata.snapshots();
  selected.set_epoch(metadata.epoch());
  return selected;
}

void encode_hidden_ranges(const ChangeSet& changes, pb::MirroredCommit& commit) {
  for (const auto& [key, before, after] : changes.list_changed_hidden_ranges()) {
    const bool is_new = before->hidden_page_end() == 0;
    pb::MirroredCommit::PageRange& range =
        is_new ? *commit.add_hidden_pages() : *commit.add_erased_pages();
    range.set_inode(std::to_underlying(key.inode));
    range.set_begin((is_new ? after : before)->hidden_page_begin());
    range.set_end(is_new                          ? after->hidden_page_end()
                  : after->hidden_page_end() == 0 ? before->hidden_page_end()
                                                  : after->hidden_page_begin());
  }
}

// The copies have the same extents, so the standby need not count those that it has hidden.
Result<> adopt_allocated_bytes(ChangeSet& changes, const pb::MirroredCommit& commit) {
  for (const pb::MirroredCommit::PageRange& range : commit.hidden_pages()) {
    for (const pb::StreamRecord& record : commit.changes()) {
      const pb::Attributes& attributes = record.inode().attributes();
      if (attributes.inode() != range.inode()) continue;
      TRY_ASSIGN(pb::Node* const node,
                 changes.edit_node(NodeKey::for_inode(InodeId{range.inode()})));
      node->mutable_attributes()->set_allocated_bytes(attributes.allocated_bytes());
    }
  }
  return {};
}

Result<> apply_metadata(ChangeSet& changes, const pb::VolumeMetadata& source) {
  if (source.epoch() > changes.get_metadata().epoch()) TRY(erase_all_hidden_pages(changes));
  pb::VolumeMetadata& metadata = changes.edit_metadata();
  *metadata.mutable_settings() = source.settings();
  for (const pb::Snapshot& snapshot : source.snapshots()) {
    if (snapshot.id() >= metadata.epoch()) {
      *metadata.add_snapshots() = snapshot;
      changes.get_state().pin_latest_snapshot(snapshot, /*is_new=*/true);
    } else if (!snapshot.labels().empty() && !find_snapshot(metadata, SnapshotId{snapshot.id()})) {
      return make_error(ErrorCode::kStale, "this copy lacks snapshot {}", snapshot.id());
    }
  }
  metadata.set_epoch(std::max(metadata.epoch(), source.epoch()));
  for (pb::Snapshot& snapshot : *metadata.mutable_snapshots()) {
    snapshot.clear_labels();
    const pb::Snapshot* original = find_snapshot(source, SnapshotId{snapshot.id()});
    if (original == nullptr) continue;
    *snapshot.mutable_labels() = original->labels();
    if (snapshot.labels().empty())
      snapshot.add_labels(make_mirror_label(SnapshotId{snapshot.id()}));
  }
  return {};
}

}  // namespace

Result<> attach_mirror(Transaction& transaction, std::shared_ptr<CommitMirror> mirror) {
  ChangeSet& changes = transaction.get_change_set();
  changes.edit_metadata();  // The first record carries the labels.
  return changes.get_state().attach_mirror(std::move(mirror));
}

Result<std::string> encode_commit(const ChangeSet& changes) {
  if (changes.get_metadata().has_staging() || changes.get_metadata().has_lost_metadata())
    return make_error(ErrorCode::kConflict, "a staged stream or a repair cannot be mirrored");
  pb::MirroredCommit commit;
  DifferenceEncoder encoder([&](NodeKey /*page*/, const Extents& extents, std::string& data) {
    return changes.read_written_data(extents, data);
  });
  for (const NodeDifference& difference : changes.list_differences()) {
    if (!difference.key.is_record()) {
      TRY(encoder.add_node(difference));
      continue;
    }
    pb::VolumeRecords::Record& record = *commit.mutable_records()->add_records();
    record.set_table(difference.key.node - NodeKey::kFirstRecordNode);
    record.set_id(std::to_underlying(difference.key.inode));
    if (difference.target) record.set_value(difference.target->record());
  }
  encoder.finish_inode();
  for (pb::StreamRecord& record : encoder.get_records()) *commit.add_changes() = std::move(record);
  for (const pb::ExecutedRequest& request : changes.get_request_records())
    *commit.mutable_records()->add_requests() = request;
  if (changes.has_changed_metadata())
    *commit.mutable_metadata() = select_mirrored_fields(changes.get_metadata());
  encode_hidden_ranges(changes, commit);
  if (commit.changes().empty() && !commit.has_records() && !commit.has_metadata() &&
      commit.erased_pages().empty()) {
    return "";
  }
  const VolumeUsage& usage = changes.get_usage();
  commit.set_version(usage.version);
  commit.set_next_inode(usage.next_inode);
  commit.set_used_bytes(usage.used_bytes);
  commit.set_file_count(usage.file_count);
  return commit.SerializeAsString();
}

// The file server removes the job labels of a promoted copy.
std::string make_mirror_label(SnapshotId snapshot) {
  return fmt::format("job/mirror/{}", std::to_underlying(snapshot));
}

Result<> apply_commit(Transaction& transaction, const pb::MirroredCommit& commit) {
  ChangeSet& changes = transaction.get_change_set();
  changes.mark_received();
  const bool has_data = std::ranges::any_of(
      commit.changes(), [](const pb::StreamRecord& record) { return record.range().has_data(); });
  TRY(changes.check_space(has_data ? store::SpaceUse::kData : store::SpaceUse::kRemoval));
  for (const pb::MirroredCommit::PageRange& range : commit.erased_pages())
    TRY(erase_hidden_pages(changes, InodeId{range.inode()}, SIZE_MAX, range.end()));
  for (const pb::MirroredCommit::PageRange& range : commit.hidden_pages())
    TRY(hide_pages(changes, InodeId{range.inode()}, range.begin(), range.end()));
  InodeId inode{};
  for (const pb::StreamRecord& record : commit.changes()) {
    if (record.has_inode()) inode = InodeId{record.inode().attributes().inode()};
    const bool is_bulk = record.range().data().size() >= kMinBulkRangeBytes;
    TRY(apply_record(changes, inode, record, is_bulk ? store::Stream::kBulk : store::Stream::kLog));
  }
  TRY(adopt_allocated_bytes(changes, commit));
  TRY(transaction.import_records(commit.records()));
  VolumeUsage& usage = changes.get_usage();
  usage = {.version = commit.version(),
           .next_inode = std::max(usage.next_inode, commit.next_inode()),
           .used_bytes = commit.used_bytes(),
           .file_count = commit.file_count()};
  return commit.has_metadata() ? apply_metadata(changes, commit.metadata()) : Result<>();
}

Result<size_t> apply_commits(Transaction& transaction, std::span<const std::string_view> commits) {
  const ChangeSet& changes = transaction.get_change_set();
  pb::MirroredCommit commit;
  size_t count = 0;
  for (const std::string_view bytes : commits) {
    if (!commit.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
      return make_error(ErrorCode::kInvalidArgument, "a commit of {} bytes is malformed",
                        bytes.size());
    TRY(apply_commit(transaction, commit));
    ++count;
    // No change may follow a snapshot or hidden pages within a transaction.
    if (changes.has_changed_metadata() || changes.get_change_count() >= kMaxSharedChangeCount)
      break;
  }
  return count;
}

Result<std::unique_ptr<stream::RecordSource>> open_standby_difference(const Volume& volume,
                                                                      SnapshotId base,
                                                                      SnapshotId snapshot) {
  const auto metadata = volume.get_info().metadata;
  const SnapshotId older = base == SnapshotId{} ? snapshot : base;
  if (older >= SnapshotId{metadata->first_comparable_epoch()} || metadata->has_lost_metadata())
    return volume.open_difference(base, snapshot);
  TRY_ASSIGN(NodeDifferences differences, NodeDifferences::open(volume, base, snapshot));
  differences.enable_salvage();
  return std::make_unique<DifferenceSource>(volume, base, std::move(differences));
}

void raise_comparable_epoch(Transaction& transaction, uint64_t epoch) {
  if (epoch > transaction.get_metadata().first_comparable_epoch())
    transaction.get_change_set().edit_metadata().set_first_comparable_epoch(epoch);
}

Result<> erase_records(const Volume& volume) {
  TRY(volume.mutate_and_wait({}));
  TRY_ASSIGN(const pb::VolumeRecords records, volume.export_records());
  return volume.mutate_and_wait([&](Transaction& transaction) -> Result<> {
    for (const pb::VolumeRecords::Record& record : records.records()) {
      const auto table = static_cast<RecordTable>(record.table());
      if (table != RecordTable::kOrphans) TRY(transaction.set_record(table, record.id(), {}));
    }
    transaction.erase_request_results();
    return {};
  });
}

// The changes become an unsealed stream, which is then discarded.
Result<> revert_to_snapshot(const Volume& volume, SnapshotId snapshot) {
  TRY(volume.mutate_and_wait([&](Transaction& transaction) -> Result<> {
    ChangeSet& changes = transaction.get_change_set();
    pb::VolumeMetadata& metadata = changes.edit_metadata();
    const Epoch base = std::to_underlying(snapshot);
    if (metadata.snapshots().empty() || metadata.snapshots().rbegin()->id() != base ||
        std::ranges::any_of(metadata.deleted_snapshot_ids(), [&](Epoch id) { return id > base; })) {
      return make_error(ErrorCode::kConflict, "snapshot {} is not the newest", base);
    }
    VolumeUsage& usage = changes.get_usage();
    usage.version = metadata.snapshots().rbegin()->volume_version();
    metadata.clear_erasing_inodes();
    ++changes.get_state().staging_generation;  // Or the reclaimer takes the stream for abandoned.
    pb::Staging& staging = *metadata.mutable_staging();
    staging.set_base_snapshot_id(base);
    staging.set_is_sealed(false);
    // A snapshot's usage is not stored. The next mirrored commit sets it.
    staging.set_base_used_bytes(usage.used_bytes);
    staging.set_base_file_count(usage.file_count);
    return {};
  }));
  return discard_staged(volume);
}

}  // namespace cellfs::volume
