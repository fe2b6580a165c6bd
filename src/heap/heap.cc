// The heap of a program that serves or makes many calls: jemalloc, with huge pages for small
// objects and ordinary pages for buffers (journal/tail-latency.md).
//
// Calls are bound by TLB misses on small objects. But buffers are most of the heap's growth, and on
// a virtual machine the first access to a huge page can stall a thread for 8 ms. Low-priority
// threads get ordinary pages, because their many short-lived objects would cause most such stalls.
#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <new>

#include "base/thread_priority.h"

// One arena for all threads, because each would keep its own free pages. Those are returned only
// after 10 minutes, because that splits their huge pages. A thread trims its cache after each 4 MiB
// that it allocates; the default is reached every few calls.
const char* malloc_conf =
    "thp:always,metadata_thp:auto,narenas:1,bin_shards:1-14336:8,dirty_decay_ms:600000,"
    "tcache_gc_incr_bytes:4194304";

namespace {

constexpr size_t kMaxSmallObjectBytes = 2048;

extent_hooks_t* default_hooks = nullptr;

void* map_ordinary_pages(extent_hooks_t* /*hooks*/, void* address, size_t size, size_t alignment,
                         bool* is_zeroed, bool* is_committed, unsigned arena) {
  void* const pages =
      default_hooks->alloc(default_hooks, address, size, alignment, is_zeroed, is_committed, arena);
  if (pages != nullptr) madvise(pages, size, MADV_NOHUGEPAGE);
  return pages;
}

// Returns the flags of mallocx that select it.
int create_buffer_arena() {
  size_t size = sizeof(extent_hooks_t*);
  if (mallctl("arena.0.extent_hooks", static_cast<void*>(&default_hooks), &size, nullptr, 0) != 0)
    throw std::bad_alloc();
  static extent_hooks_t hooks = *default_hooks;
  hooks.alloc = map_ordinary_pages;
  extent_hooks_t* new_hooks = &hooks;
  unsigned arena = 0;
  size = sizeof(arena);
  if (mallctl("arenas.create", &arena, &size, static_cast<void*>(&new_hooks),
              sizeof(extent_hooks_t*)) != 0)
    throw std::bad_alloc();
  return MALLOCX_ARENA(arena);
}

}  // namespace

// NOLINTNEXTLINE(misc-new-delete-overloads): jemalloc's operator delete frees from any arena.
void* operator new(size_t size) {
  static const int buffer_flags = create_buffer_arena();
  const bool uses_huge_pages = size <= kMaxSmallObjectBytes &&
                               cellfs::current_thread_priority < cellfs::ThreadPriority::kLow;
  void* const memory =
      uses_huge_pages ? malloc(size) : mallocx(std::max<size_t>(size, 1), buffer_flags);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}

// NOLINTNEXTLINE(misc-new-delete-overloads)
void* operator new[](size_t size) { return operator new(size); }
