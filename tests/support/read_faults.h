// Replaces the C library's pread, also for RocksDB. Include it in one source file of a program.
#pragma once

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <functional>

#include "support/testing.h"

namespace cellfs {

inline constexpr int64_t kPermanent = INT64_MAX;

inline std::atomic<int64_t> reads_until_error = 0;
inline std::atomic<int64_t> error_period = 0;  // 0: the error does not recur.
inline std::atomic<ino_t> bad_inode = 0;
inline std::atomic<off_t> bad_offset = 0;
inline std::atomic<int64_t> remaining_bad_read_count = 0;
inline std::atomic<bool> inverts_bad_byte = false;  // Instead of failing with EIO.
inline std::function<void()> on_bad_read;

// The next `failure_count` reads that cover `offset` of `path` fail.
inline void set_bad_sector(const Path& path, uint64_t offset, int64_t failure_count) {
  struct stat status{};
  CHECK(stat(path.c_str(), &status) == 0);
  bad_inode = status.st_ino;
  bad_offset = static_cast<off_t>(offset);
  remaining_bad_read_count = failure_count;
}

inline void clear_bad_sector() {
  bad_inode = 0;
  inverts_bad_byte = false;
  on_bad_read = nullptr;
}

inline bool meets_bad_sector(int descriptor, off_t begin, off_t end) {
  struct stat status{};
  const bool is_bad = begin <= bad_offset && bad_offset < end && fstat(descriptor, &status) == 0 &&
                      status.st_ino == bad_inode && remaining_bad_read_count-- > 0;
  if (is_bad && on_bad_read) on_bad_read();
  return is_bad;
}

}  // namespace cellfs

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name,misc-definitions-in-headers)
extern "C" ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  using namespace cellfs;
  if (--reads_until_error != 0 && !meets_bad_sector(descriptor, offset, offset + size))
    return syscall(SYS_pread64, descriptor, data, size, offset);
  if (inverts_bad_byte) {
    const ssize_t read_size = syscall(SYS_pread64, descriptor, data, size, offset);
    static_cast<char*>(data)[bad_offset - offset] ^= -1;
    return read_size;
  }
  reads_until_error = error_period.load();
  errno = EIO;
  return -1;
}
