#pragma once

#include <cstddef>

namespace cellfs {

inline constexpr size_t kCacheLineBytes = 64;

// Starts to load `size` bytes into the CPU's cache, without waiting. They need not be valid.
inline void prefetch_memory(const void* address, size_t size) {
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes)
    __builtin_prefetch(static_cast<const char*>(address) + offset);
}

}  // namespace cellfs
