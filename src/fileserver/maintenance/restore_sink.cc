#include "fileserver/maintenance/restore_sink.h"

#include "base/snapshot_labels.h"

namespace cellfs::fileserver {

Result<std::optional<pb::StreamHeader>> RestoreSink::read_header(std::string_view bytes) {
  decoder_.add_bytes(bytes);
  TRY_ASSIGN(const auto record, decoder_.read_record());
  return record ? std::optional(record->header()) : std::nullopt;
}

Result<> RestoreSink::open(const volume::VolumePtr& volume, pb::StreamHeader header,
                           volume::TransactionHook guard) {
  const auto metadata = volume->get_info().metadata;
  const pb::Snapshot* base =
      header.base_snapshot_id() == 0 ? volume::find_snapshot(*metadata, kReceivedLabel) : nullptr;
  if (base != nullptr) {
    pb::Snapshot& snapshot = *header.mutable_snapshot();
    version_ = std::max(snapshot.volume_version(), base->volume_version() + 1);
    snapshot.set_volume_version(*version_);
    snapshot.set_id(std::max(snapshot.id(), base->id() + 1));
    header.set_base_snapshot_id(base->id());
  } else if (header.base_snapshot_id() != 0 && header.snapshot().id() > header.base_snapshot_id()) {
    // The eviction of a standby raises the epoch, which the stream's author cannot know.
    header.mutable_snapshot()->set_id(std::max(header.snapshot().id(), metadata->epoch()));
  }
  pb::StreamRecord record;
  *record.mutable_header() = std::move(header);
  TRY(receiver_.emplace(volume, std::move(guard)).add_record(std::move(record)));
  if (base != nullptr) TRY(remove_all_inodes(*volume, SnapshotId{base->id()}));
  return add_bytes({});
}

Result<> RestoreSink::add_bytes(std::string_view bytes) {
  return decoder_.visit_chunk(bytes, [this](pb::StreamRecord& record) {
    if (version_ && record.has_inode()) {
      pb::Attributes& attributes = *record.mutable_inode()->mutable_attributes();
      attributes.set_version(*version_);
      attributes.set_data_version(*version_);
    }
    return receiver_->add_record(std::move(record));
  });
}

Result<> RestoreSink::seal() {
  TRY(decoder_.check_complete());
  return receiver_->seal();
}

Result<> RestoreSink::remove_all_inodes(const volume::Volume& volume, SnapshotId snapshot) {
  TRY_ASSIGN(const auto inodes, volume.list_changed_inodes({}, snapshot, {}, SIZE_MAX));
  for (const InodeId inode : inodes) {
    pb::StreamRecord record;
    record.set_removed_inode(std::to_underlying(inode));
    TRY(receiver_->add_record(std::move(record)));
  }
  return {};
}

}  // namespace cellfs::fileserver
