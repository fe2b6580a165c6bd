#pragma once

#include <cstdint>
#include <vector>

namespace cellfs::mount {

// The default is the whole file.
struct ByteRange {
  bool overlaps(ByteRange other) const { return start < other.end && other.start < end; }
  bool operator==(const ByteRange&) const = default;

  uint64_t start = 0;
  uint64_t end = UINT64_MAX;
};

uint64_t get_page_size();
// The smallest range of whole pages that contains `range`.
ByteRange round_to_pages(ByteRange range);
// An empty `removed` splits the range that contains it.
void subtract_range(std::vector<ByteRange>& ranges, ByteRange removed);

}  // namespace cellfs::mount
