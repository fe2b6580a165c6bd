#include "fileserver/maintenance/restore_sink.h"

#include "base/snapshot_labels.h"
#include "fileserver/maintenance/revocation_filter.h"
#include "volume/size_estimate.h"

namespace cellfs::fileserver {

Result<std::optional<pb::StreamHeader>> RestoreSink::read_header(std::string_view bytes) {
  decoder_.add_bytes(bytes);
  TRY_ASSIGN(const auto record, decoder_.read_record());
  return record ? std::optional(record->header()) : std::nullopt;
}

void RestoreSink::keep_revocations(volume::VolumePtr current, const pb::StreamHeader& header) {
  filter_ = std::make_shared<RevocationFilter>(std::move(current), header);
  if (!filter_->is_related()) filter_.reset();
}

Result<> RestoreSink::open(const volume::VolumePtr& volume, pb::StreamHeader header,
                           volume::TransactionHook guard, uint64_t available_bytes) {
  const auto metadata = volume->get_info().metadata;
  const pb::Snapshot* base =
      header.base_snapshot_id() == 0 ? volume::find_snapshot(*metadata, kReceivedLabel) : nullptr;
  if (base != nullptr) {
    pb::Snapshot& snapshot = *header.mutable_snapshot();
    version_ = std::max(snapshot.volume_version(), base->volume_version() + 1);
    snapshot.set_volume_version(*version_);
    snapshot.set_id(std::max(snapshot.id(), base->id() + 1));
    header.set_base_snapshot_id(base->id());
    // It fits only if it shares data with `base`, which the header does not tell. The attempt may
    // take half of the spare space, so that other volumes stay writable.
    if (const uint64_t total_bytes = header.volume_bytes(); total_bytes > available_bytes) {
      const uint64_t base_bytes = volume::estimate_stored_bytes(volume->get_info().usage);
      max_staged_bytes_ = (available_bytes + total_bytes - std::min(total_bytes, base_bytes)) / 2;
    }
  } else if (header.base_snapshot_id() != 0 && header.snapshot().id() > header.base_snapshot_id()) {
    // The eviction of a standby raises the epoch, which the stream's author cannot know.
    header.mutable_snapshot()->set_id(std::max(header.snapshot().id(), metadata->epoch()));
  }
  if (filter_)
    header.mutable_settings()->set_owner(std::to_underlying(filter_->get_volume_owner()));
  pb::StreamRecord record;
  *record.mutable_header() = std::move(header);
  TRY(receiver_.emplace(volume, std::move(guard)).add_record(std::move(record)));
  if (base != nullptr) {
    const SnapshotId id{base->id()};
    TRY_ASSIGN(const auto inodes, volume->list_changed_inodes({}, id, {}, SIZE_MAX));
    rebaser_.emplace(volume->get_reader(volume::ReadMode::kBlocking, id),
                     std::set(inodes.begin(), inodes.end()),
                     std::bind_front(&RestoreSink::stage_record, this));
  }
  return add_bytes({});
}

Result<> RestoreSink::add_bytes(std::string_view bytes) {
  return decoder_.visit_chunk(bytes, [this](pb::StreamRecord& record) {
    if (filter_) filter_record(record);
    if (version_ && record.has_inode()) {
      pb::Attributes& attributes = *record.mutable_inode()->mutable_attributes();
      attributes.set_version(*version_);
      attributes.set_data_version(*version_);
    }
    return rebaser_ ? rebaser_->add_record(record) : stage_record(record);
  });
}

Result<> RestoreSink::seal() {
  TRY(decoder_.check_complete());
  if (rebaser_) TRY(rebaser_->finish_stream());
  return receiver_->seal();
}

void RestoreSink::filter_record(pb::StreamRecord& record) {
  if (record.has_entry())
    filter_->add_entry(inode_, record.entry().name(), InodeId{record.entry().inode()});
  if (!record.has_inode()) return;
  inode_ = InodeId{record.inode().attributes().inode()};
  if (filter_->restrict_inode(*record.mutable_inode())) ++restricted_count_;
}

Result<> RestoreSink::stage_record(pb::StreamRecord& record) {
  if (receiver_->get_received_bytes() <= max_staged_bytes_)
    return receiver_->add_record(std::move(record));
  return make_error(ErrorCode::kNoSpace,
                    "the disk is too full: over {} bytes are required besides the volume's "
                    "snapshots. Free space, delete snapshots, or choose another server",
                    max_staged_bytes_);
}

}  // namespace cellfs::fileserver
