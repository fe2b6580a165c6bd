// Size limits that clients and servers share.
#pragma once

#include <cstddef>
#include <cstdint>

namespace cellfs {

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;
inline constexpr size_t kGiB = 1024 * kMiB;

inline constexpr size_t kMaxFrameBytes = 8 * kMiB;
inline constexpr size_t kMaxIoBytes = kMiB;  // One atomic read or write.
inline constexpr size_t kMaxNameBytes = 255;
inline constexpr size_t kMaxSymlinkBytes = 4095;
inline constexpr uint64_t kMaxFileBytes = uint64_t{1} << 50;
inline constexpr size_t kMaxPartitionCount = 64;  // Of one file server.

}  // namespace cellfs
