// Limits one file server's disk and memory with cgroups of version 1 or 2 (--disk slow).
#pragma once

#include <thread>

#include "load/testbed/shell.h"

namespace cellfs::load {

// Requires root. Blocking, and used by one thread. The cgroups are removed once they are empty,
// even if this process is killed.
class SlowDisk {
 public:
  // `directory` is on the disk, and gets a lock file. The server will store `data_bytes`.
  static Result<std::unique_ptr<SlowDisk>> create(const Path& directory, uint64_t data_bytes);

  Launcher get_launcher() const;
  // The server's cache_size.
  uint64_t get_cache_bytes() const;

  [[nodiscard]] Result<> apply_limits();
  [[nodiscard]] Result<> remove_limits();

 private:
  Result<> limit_io(bool is_limited) const;
  Result<> limit_memory() const;
  Path get_memory_limit_path() const;

  bool is_version_2_ = false;
  std::string device_;  // MAJOR:MINOR
  uint64_t memory_bytes_ = 0;
  Path io_cgroup_;
  Path memory_cgroup_;
  std::unique_ptr<CleanupScript> cleanup_;
  std::jthread memory_thread_;
};

}  // namespace cellfs::load
