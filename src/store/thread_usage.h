#pragma once

#include <sys/resource.h>

#include <cstdint>

namespace cellfs::store {

// The kernel's totals for the calling thread. They include readahead and RocksDB's I/O, and exclude
// reads from the page cache.
struct ThreadUsage {
  int64_t read_bytes = 0;
  int64_t written_bytes = 0;
  int64_t preemption_count = 0;  // Includes the yields that let another thread run.
};

inline ThreadUsage read_thread_usage() {
  constexpr int64_t kSectorBytes = 512;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return {usage.ru_inblock * kSectorBytes, usage.ru_oublock * kSectorBytes, usage.ru_nivcsw};
}

}  // namespace cellfs::store
