// These start to load memory into the CPU's cache, without waiting. The memory need not be valid.
#pragma once

#include <cstddef>
#include <cstdint>

namespace cellfs {

inline constexpr size_t kCacheLineBytes = 64;

inline void prefetch_memory(uintptr_t address, size_t size) {
  for (uintptr_t line = address & -kCacheLineBytes; line < address + size; line += kCacheLineBytes)
    __builtin_prefetch(reinterpret_cast<const void*>(line));  // NOLINT(performance-no-int-to-ptr)
}

inline void prefetch_memory(const void* address, size_t size) {
  prefetch_memory(reinterpret_cast<uintptr_t>(address), size);
}

template <typename Object>
void prefetch_object(const Object* object) {
  prefetch_memory(object, sizeof(Object));
}

// Includes the reference counts, which make_shared stores before the object.
template <typename Object>
void prefetch_shared_object(const Object* object) {
  constexpr size_t kControlBlockBytes = 16;
  prefetch_memory(reinterpret_cast<uintptr_t>(object) - kControlBlockBytes,
                  kControlBlockBytes + sizeof(Object));
}

// Also takes the cache line from other CPUs, as a lock or a counter needs.
inline void prefetch_for_write(const void* address) {
#ifdef __x86_64__
  asm("prefetchw (%0)" : : "r"(address));  // The builtin emits it only with -mprfchw.
#else
  __builtin_prefetch(address, /*rw=*/1);
#endif
}

}  // namespace cellfs
