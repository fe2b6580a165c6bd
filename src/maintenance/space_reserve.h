// Pruning writes merged dumps before it removes any, so a full repository needs space set aside.
#pragma once

#include <mutex>

#include "base/file.h"
#include "maintenance/history.h"

namespace cellfs::maintenance {

// A preallocated file in the repository. Blocking and thread-safe. A failure only leaves less
// reserved, so nothing here reports one.
class SpaceReserve {
 public:
  explicit SpaceReserve(const Path& directory) : path_(directory / "reserve") {}

  // Includes the space for merging the dumps of a volume that now holds `used_bytes`.
  void add_volume(const History& history, uint64_t used_bytes = 0);
  // Grows the file to the size that the added volumes need, unless the disk has ample free space.
  void allocate_space();
  // Frees up to `max_bytes` of the file's space. allocate_space takes them again.
  void release_space(uint64_t max_bytes = UINT64_MAX);
  uint64_t get_available_bytes() const;

 private:
  const Path path_;
  std::mutex mutex_;
  uint64_t largest_volume_bytes_ = 0;
  uint64_t shared_pack_bytes_ = 0;
  uint64_t released_bytes_ = 0;
};

}  // namespace cellfs::maintenance
