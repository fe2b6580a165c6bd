#pragma once

#include <atomic>
#include <optional>

#include "base/file.h"

namespace cellfs::store {

// Tracks the free space of a store's file system. Two margins keep removal possible on a full disk:
// a reserve that new data may not use, and a ballast file for when another program has used the
// reserve. Thread-safe; the getters take no lock.
class DiskSpace {
 public:
  DiskSpace(const Path& directory, std::optional<uint64_t> reserved_bytes)
      : ballast_path_(directory / "ballast"), reserved_bytes_(reserved_bytes) {}

  // Asks the file system, and allocates the ballast if there is room.
  Result<> refresh();
  void consume(size_t byte_count) { available_bytes_ -= static_cast<int64_t>(byte_count); }
  // Call after ENOSPC.
  void release_ballast();

  uint64_t get_capacity_bytes() const { return capacity_bytes_; }
  uint64_t get_available_bytes() const { return std::max<int64_t>(available_bytes_, 0); }

 private:
  Path ballast_path_;
  std::optional<uint64_t> reserved_bytes_;
  std::atomic<bool> has_ballast_ = false;
  std::atomic<uint64_t> capacity_bytes_ = 0;
  std::atomic<int64_t> available_bytes_ = 0;
};

}  // namespace cellfs::store
