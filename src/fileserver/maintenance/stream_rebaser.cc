#include "fileserver/maintenance/stream_rebaser.h"

#include "volume/extent.h"

namespace cellfs::fileserver {

Result<> StreamRebaser::add_record(pb::StreamRecord& record) {
  if (record.has_inode() || record.has_removed_inode()) {
    TRY(erase_gap(retained_size_));
    retained_size_ = range_end_ = base_hole_offset_ = 0;
  }
  if (record.has_inode()) TRY(begin_inode(record.inode().attributes()));
  const pb::StreamRange& range = record.range();
  if (record.has_range()) {
    TRY(erase_gap(range.offset()));
    range_end_ = range.offset() + stream::get_range_length(range);
  }
  return range.has_data() && range.offset() < retained_size_ ? add_data(range) : output_(record);
}

Result<> StreamRebaser::finish_stream() {
  TRY(erase_gap(retained_size_));
  for (const InodeId inode : std::exchange(base_inodes_, {})) TRY(remove_inode(inode));
  return {};
}

Result<> StreamRebaser::begin_inode(const pb::Attributes& attributes) {
  inode_ = InodeId{attributes.inode()};
  if (base_inodes_.erase(inode_) == 0) return {};
  const auto base = base_.get_inode(inode_);
  if (!base || (*base)->attributes().type() != pb::FILE_TYPE_REGULAR ||
      attributes.type() != pb::FILE_TYPE_REGULAR) {
    return remove_inode(inode_);
  }
  retained_size_ = std::min(attributes.size(), (*base)->attributes().size());
  return {};
}

Result<> StreamRebaser::add_data(const pb::StreamRange& range) {
  std::string_view rest = range.data();
  for (uint64_t offset = range.offset(); !rest.empty();) {
    const std::string_view data =
        rest.substr(0, volume::kChunkBytes - offset % volume::kChunkBytes);
    if (!has_base_data(offset, data)) {
      pb::StreamRecord record;
      record.mutable_range()->set_offset(offset);
      record.mutable_range()->mutable_data()->assign(data);
      TRY(output_(record));
    }
    offset += data.size();
    rest.remove_prefix(data.size());
  }
  return {};
}

// A hole does not equal zeros, and data that cannot be read is replaced.
bool StreamRebaser::has_base_data(uint64_t offset, std::string_view data) {
  if (offset >= base_hole_offset_) {
    base_hole_offset_ =
        base_.seek_file(inode_, offset, /*seeks_hole=*/true).value_or(std::nullopt).value_or(0);
  }
  std::string base_data;
  return offset + data.size() <= base_hole_offset_ &&
         base_.read_file(inode_, offset, data.size(), base_data) && base_data == data;
}

Result<> StreamRebaser::erase_gap(uint64_t end) {
  end = std::min(end, retained_size_);
  if (range_end_ >= end) return {};
  pb::StreamRecord record;
  record.mutable_range()->set_offset(range_end_);
  record.mutable_range()->set_hole_length(end - range_end_);
  return output_(record);
}

Result<> StreamRebaser::remove_inode(InodeId inode) {
  pb::StreamRecord record;
  record.set_removed_inode(std::to_underlying(inode));
  return output_(record);
}

}  // namespace cellfs::fileserver
