// The extent map of a file is divided into pages, each of which is one node. Page 0 is the inode.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/limits.h"
#include "proto/volume.pb.h"
#include "store/blob.h"

namespace cellfs::volume {

inline constexpr uint32_t kPageBytes = 256 * kKiB;
// No extent or blob crosses a multiple of this, which bounds what a small read must verify.
inline constexpr uint32_t kChunkBytes = 64 * kKiB;

// The offset within `page` that is nearest to `file_offset`.
inline uint32_t clamp_to_page(uint64_t file_offset, uint64_t page) {
  const uint64_t page_offset = page * kPageBytes;
  return std::clamp(file_offset, page_offset, page_offset + kPageBytes) - page_offset;
}

struct Extent {
  store::BlobPointer blob;  // Segment 0: the data was lost before it reached this partition.
  uint32_t offset = 0;      // Within the page.
  uint32_t length = 0;
  uint32_t blob_offset = 0;
  // The previous version of the page refers to the blob too. Otherwise this version owns the blob,
  // and the blob counts as live for as long as some version owns it.
  uint32_t is_shared = 0;

  uint32_t get_end() const { return offset + length; }
  bool is_lost() const { return blob.segment == 0; }
};

// Ascending and disjoint.
using Extents = boost::container::small_vector<Extent, 16>;
using BlobSet = boost::container::small_vector<store::BlobPointer, 16>;  // Sorted and unique.

Extents get_extents(const pb::Node* page);  // Null has none.
void set_extents(pb::Node& page, const Extents& extents);

// The parts of `extents` within [begin, end).
Extents slice_extents(const Extents& extents, uint32_t begin, uint32_t end);
// Replaces [begin, end) by `replacement`, which lies within that range.
void splice_extents(Extents& extents, uint32_t begin, uint32_t end, const Extents& replacement);
uint64_t get_total_length(const Extents& extents);
// The extent as which `blob` was written. One of `extents` must refer to it.
Extent get_original_extent(const Extents& extents, const store::BlobPointer& blob);

BlobSet get_blobs(const Extents& extents);
BlobSet get_owned_blobs(const pb::Node* page);

inline bool contains_blob(const BlobSet& blobs, const store::BlobPointer& blob) {
  return std::binary_search(blobs.begin(), blobs.end(), blob);
}

template <typename Editor>
void edit_each_extent(pb::Node& page, Editor edit) {
  if (page.extents().empty()) return;
  Extents extents = get_extents(&page);
  for (Extent& extent : extents) edit(extent);
  set_extents(page, extents);
}

}  // namespace cellfs::volume
