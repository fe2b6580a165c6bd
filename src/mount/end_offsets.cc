#include "mount/end_offsets.h"

namespace cellfs::mount {

void EndOffsets::replace_size(uint64_t size) {
  sizes_.erase(size);
  former_sizes_.insert(sizes_.begin(), sizes_.end());
  sizes_ = {size};
}

bool EndOffsets::start_write(ByteRange range) {
  const bool may_append = contains(range.start);
  next_part_offset_ = may_append ? std::optional(range.end) : std::nullopt;
  return may_append;
}

void EndOffsets::record_extension(uint64_t end_offset) {
  // Even an asynchronous write holds the inode's lock until its reply if it extends the file.
  if (is_extension(end_offset)) former_sizes_.clear();
  if (sizes_.empty() || *sizes_.begin() >= end_offset) return;
  sizes_.erase(sizes_.begin(), sizes_.lower_bound(end_offset));
  sizes_.insert(end_offset);
}

void EndOffsets::record_inode_lock() {
  former_sizes_.clear();
  next_part_offset_.reset();
}

}  // namespace cellfs::mount
