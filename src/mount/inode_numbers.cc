#include "mount/inode_numbers.h"

#include "base/bytes.h"
#include "base/checksum.h"
#include "mount/node_table.h"

namespace cellfs::mount {
namespace {

constexpr uint64_t kRangeSize = uint64_t{1} << 24;
constexpr uint32_t kMaxRangeIndex = (uint64_t{1} << 53) / kRangeSize - 1;  // 0 is unused.

}  // namespace

uint64_t InodeNumbers::get_number(const NodeKey& key) {
  const uint64_t version_count = key.version != 0 ? kVersionCount : 1;
  const uint64_t block_size = kRangeSize / version_count;
  const uint64_t inode = std::to_underlying(key.inode);
  const Block block = {std::to_underlying(key.volume),
                       static_cast<uint64_t>(key.view_kind),
                       key.snapshot,
                       static_cast<uint64_t>(key.kind),
                       block_size,
                       inode / block_size};
  uint32_t& index = range_indexes_[block];
  if (index == 0) {
    index = compute_checksum(as_bytes(block)) % kMaxRangeIndex + 1;
    while (!used_indexes_.insert(index).second) index = index % kMaxRangeIndex + 1;
  }
  return index * kRangeSize + key.version % version_count * block_size + inode % block_size;
}

}  // namespace cellfs::mount
