#pragma once

#include "volume/change_set.h"

namespace cellfs::volume {

// Changes the extents of one page. A write normally adds one blob and reads nothing. Once a chunk
// is fragmented, it is rewritten instead, which bounds its extents and the dead bytes in its blobs.
// `changes` must outlive it. Not thread-safe.
class PageEditor {
 public:
  static Result<PageEditor> open(ChangeSet& changes, InodeId file, uint64_t page);

  // Offsets are within the page. The first two take a range within one chunk.
  Result<> write(uint32_t offset, std::string_view data, store::Stream stream);
  void mark_lost(uint32_t offset, uint32_t length);
  Result<> erase(uint32_t begin, uint32_t end);

  // Call once.
  Result<> save();

 private:
  PageEditor(ChangeSet& changes, NodeKey key, pb::Node& node)
      : changes_(changes),
        key_(key),
        node_(node),
        extents_(get_extents(&node)),
        initial_length_(get_total_length(extents_)) {}

  Result<> compact_chunk(uint32_t chunk_begin);  // If it is fragmented.
  Extent store_extent(uint32_t offset, std::string_view data, store::Stream stream);
  // Replaces a chunk by a copy of `chunk`, in which `new_extent` stands for `new_data`. Returns
  // false if the old data is unreadable.
  Result<bool> rewrite_chunk(const Extents& chunk, const Extent& new_extent,
                             std::string_view new_data, store::Stream stream);

  ChangeSet& changes_;
  NodeKey key_;
  pb::Node& node_;
  Extents extents_;
  uint64_t initial_length_;
};

}  // namespace cellfs::volume
