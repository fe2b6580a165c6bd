// The quota that fallocate has reserved for a file. See journal/reserved-quota.md.
//
// A file lists its reserved ranges, written or not, and Attributes.reserved_bytes counts the holes
// in them. That count is part of the volume's used_bytes, so filling such a hole changes no usage.
#pragma once

#include "volume/change_set.h"

namespace cellfs::volume {

inline constexpr size_t kMaxReservedRangeCount = 1024;

// Adds [begin, end) to the reserved ranges, and charges its holes. It checks no quota. The caller
// then calls change_reserved_bytes.
Result<> reserve_range(ChangeSet& changes, InodeId file, uint64_t begin, uint64_t end);
// Removes [begin, end) from them. Call it before the data there is erased.
Result<> release_range(ChangeSet& changes, InodeId file, uint64_t begin, uint64_t end);

// The bytes of the holes in [begin, end) that are reserved.
Result<uint64_t> count_reserved_holes(ChangeSet& changes, InodeId file, uint64_t begin,
                                      uint64_t end);
// After holes in the reserved ranges were made or filled. Without any, the ranges are removed.
Result<> change_reserved_bytes(ChangeSet& changes, InodeId file, int64_t change);

// Like find_data and find_hole, but a reserved hole counts as data.
Result<uint64_t> find_charged_byte(NodeSource& source, const InodePtr& file, uint64_t offset);
Result<uint64_t> find_uncharged_byte(NodeSource& source, const InodePtr& file, uint64_t offset);

}  // namespace cellfs::volume
