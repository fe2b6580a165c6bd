#include "mount/byte_range.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

namespace cellfs::mount {

uint64_t get_page_size() { return getpagesize(); }

ByteRange round_to_pages(ByteRange range) {
  const uint64_t mask = get_page_size() - 1;
  return {range.start & ~mask, std::max(range.end, (range.end + mask) & ~mask)};
}

void subtract_range(std::vector<ByteRange>& ranges, ByteRange removed) {
  for (const ByteRange range : std::exchange(ranges, {})) {
    if (range.start < removed.start) {
      ranges.push_back({range.start, std::min(range.end, removed.start)});
    }
    if (removed.end < range.end) ranges.push_back({std::max(range.start, removed.end), range.end});
  }
}

}  // namespace cellfs::mount
