#pragma once

#include <boost/container/flat_set.hpp>
#include <cstdint>
#include <optional>

#include "mount/byte_range.h"

namespace cellfs::mount {

// The offsets at which a WRITE can be an append. No I/O.
//
// An append takes the inode's lock, reads the kernel's size, and sends a WRITE at that offset. So a
// size that the kernel no longer has remains possible until another thread has held that lock.
class EndOffsets {
 public:
  bool contains(uint64_t offset) const {
    return sizes_.contains(offset) || former_sizes_.contains(offset) || offset == next_part_offset_;
  }
  bool has_former_sizes() const { return !former_sizes_.empty(); }
  // Whether a write that ends at `end_offset` is certain to extend the file.
  bool is_extension(uint64_t end_offset) const {
    return sizes_.lower_bound(end_offset) == sizes_.end();
  }

  // The kernel may have `size` from now on.
  void add_size(uint64_t size) { sizes_.insert(size); }
  // The kernel has exactly `size`.
  void replace_size(uint64_t size);
  // Returns contains(range.start). The kernel splits a write, so its next part can be an append
  // too.
  bool start_write(ByteRange range);
  void record_extension(uint64_t end_offset);
  // Call it during a request that holds the inode's lock and is no WRITE.
  void record_inode_lock();

 private:
  boost::container::flat_set<uint64_t> sizes_;
  boost::container::flat_set<uint64_t> former_sizes_;
  std::optional<uint64_t> next_part_offset_;
};

}  // namespace cellfs::mount
