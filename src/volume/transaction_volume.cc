// The operations of a Transaction on records, settings and snapshots.
#include "volume/deferred_erasure.h"
#include "volume/inode_changes.h"
#include "volume/transaction.h"

namespace cellfs::volume {

const pb::VolumeMetadata& Transaction::get_metadata() const { return changes_.get_metadata(); }

const VolumeUsage& Transaction::get_usage() const { return changes_.get_usage(); }

void Transaction::set_stamp(const ChangeStamp& stamp) { changes_.set_stamp(stamp); }

InodeId Transaction::reserve_inodes(uint64_t count) {
  uint64_t& next_inode = changes_.get_usage().next_inode;
  return InodeId{std::exchange(next_inode, next_inode + count)};
}

uint64_t Transaction::get_foreign_version() const {
  return changes_.get_state().get_foreign_version();
}

Result<std::vector<InodeId>> Transaction::list_locked_inodes() const {
  std::vector<InodeId> inodes;
  if (!get_metadata().has_used_records()) return inodes;
  if (changes_.get_read_mode() != ReadMode::kBlocking) return store::make_would_block_error();
  TRY_ASSIGN(const pb::VolumeRecords records,
             Volume(changes_.get_state().shared_from_this())
                 .list_records(RecordTable::kLocks, 0, UINT64_MAX));
  for (const pb::VolumeRecords::Record& record : records.records())
    inodes.push_back(InodeId{record.id()});
  return inodes;
}

Result<std::string> Transaction::get_record(RecordTable table, uint64_t id) {
  return changes_.get_record(table, id);
}

Result<> Transaction::set_record(RecordTable table, uint64_t id, std::string value) {
  return set_record_value(changes_, table, id, std::move(value));
}

Result<> Transaction::import_records(const pb::VolumeRecords& records) {
  for (const pb::VolumeRecords::Record& record : records.records()) {
    TRY(set_record(static_cast<RecordTable>(record.table()), record.id(), record.value()));
  }
  for (const pb::ExecutedRequest& request : records.requests())
    changes_.add_request_record() = request;
  return {};
}

void Transaction::erase_request_results() {
  const VolumeState& state = changes_.get_state();
  state.get_context().requests.erase_records(state.get_id(), changes_.get_batch());
}

void Transaction::forget_access_history() {
  for (pb::Snapshot& snapshot : *changes_.edit_metadata().mutable_snapshots())
    snapshot.clear_has_access_history();
}

void Transaction::raise_epoch(uint64_t epoch) {
  if (epoch > get_metadata().epoch()) changes_.edit_metadata().set_epoch(epoch);
}

pb::VolumeDescriptor& Transaction::edit_descriptor() {
  return *changes_.edit_metadata().mutable_volume();
}

void Transaction::set_settings(const pb::VolumeSettings& settings) {
  if (settings.SerializeAsString() == get_metadata().settings().SerializeAsString()) return;
  *changes_.edit_metadata().mutable_settings() = settings;
  changes_.raise_version();
}

Result<SnapshotPin> Transaction::create_snapshot() {
  const auto& snapshots = get_metadata().snapshots();
  const bool is_staging = get_metadata().has_staging();
  if (!snapshots.empty() &&
      (is_staging || snapshots.rbegin()->volume_version() == get_usage().version)) {
    return changes_.get_state().pin_latest_snapshot(*snapshots.rbegin(), /*is_new=*/false);
  }
  if (is_staging)
    return make_error(ErrorCode::kClaimed, "the volume is receiving its first change stream");
  if (snapshots.size() >= kMaxSnapshotCount) {
    return make_error(ErrorCode::kTooLarge, "the volume has the maximum of {} snapshots",
                      kMaxSnapshotCount);
  }
  // The snapshot that starts a repair must not depend on intact page lists.
  if (!get_metadata().has_lost_metadata()) TRY(require_no_hidden_pages(changes_));
  pb::VolumeMetadata& metadata = changes_.edit_metadata();
  pb::Snapshot& snapshot = *metadata.add_snapshots();
  snapshot.set_id(metadata.epoch());
  snapshot.set_creation_time_ns(changes_.get_time_ns());
  snapshot.set_volume_version(get_usage().version);
  snapshot.set_has_access_history(true);
  metadata.set_epoch(snapshot.id() + 1);
  return changes_.get_state().pin_latest_snapshot(snapshot, /*is_new=*/true);
}

Result<> Transaction::set_label(std::string_view label, SnapshotId snapshot) {
  const pb::Snapshot* labelled = find_snapshot(get_metadata(), label);
  if (labelled != nullptr && SnapshotId{labelled->id()} == snapshot) return {};
  std::string copy(label);  // `label` may point into the metadata.
  remove_label(copy);
  for (pb::Snapshot& candidate : *changes_.edit_metadata().mutable_snapshots()) {
    if (SnapshotId{candidate.id()} != snapshot) continue;
    candidate.add_labels(std::move(copy));
    return {};
  }
  return make_error(ErrorCode::kStale, "snapshot {} does not exist", std::to_underlying(snapshot));
}

void Transaction::remove_label(std::string_view label) {
  if (find_snapshot(get_metadata(), label) == nullptr) return;
  for (pb::Snapshot& snapshot : *changes_.edit_metadata().mutable_snapshots()) {
    const auto position = std::ranges::find(snapshot.labels(), label);
    if (position == snapshot.labels().end()) continue;
    snapshot.mutable_labels()->erase(position);
    return;
  }
}

void Transaction::remove_volume(const Volume& volume) {
  changes_.remove_volume(volume.get_state());
}

}  // namespace cellfs::volume
