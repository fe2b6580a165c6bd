// The limits of proto/write_behind.proto, which clients and servers share.
#pragma once

#include "base/ids.h"
#include "base/limits.h"

namespace cellfs {

// The ID under which a volume's lease is stored, renewed and recalled.
inline constexpr InodeId kVolumeLeaseInode{0};

// Of one ApplyChanges.
inline constexpr int kMaxBatchChangeCount = 256;
inline constexpr size_t kMaxBatchDataBytes = kMaxIoBytes;
// A truncation by more could defer the erasure of pages, which later changes would wait for.
inline constexpr uint64_t kMaxLoggedTruncationBytes = 4 * kMiB;

// Of the changes in one volume that a client has executed and that are not yet durable.
inline constexpr size_t kMaxBacklogChangeCount = 8192;
inline constexpr size_t kMaxBacklogBytes = 64 * kMiB;

}  // namespace cellfs
