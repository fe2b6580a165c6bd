// The free space of a store's file system, and who may use it.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>

#include "base/file.h"
#include "store/options.h"
#include "store/segment_set.h"
#include "store/space_reservation.h"

namespace cellfs::store {

// Each use may take more of the reserve than the one before it. The last half is left to the
// cleaner, checkpoints and the server's own records, which are not checked.
enum class SpaceUse {
  kData,          // Takes neither the reserve nor the space of a SpaceReservation.
  kReservedData,  // Covered by a SpaceReservation.
  kMetadata,      // Replaces metadata, which a snapshot may retain.
  kRemoval,       // Waits for the cleaner, but never fails with kNoSpace.
};

// Less garbage is not worth a checkpoint or a wait.
inline constexpr uint64_t kMinGarbageBytes = 2 * kMiB;

// A reserve file keeps removals and restarts possible when another program has used the reserve.
// Thread-safe. Only the first three methods block. `segments` must outlive it.
class DiskSpace {
 public:
  DiskSpace(const StoreOptions& options, SegmentSet& segments)
      : directory_(options.directory),
        configured_reserve_bytes_(options.reserved_bytes),
        segments_(segments) {}

  // Asks the file system, and allocates the reserve file if there is room.
  Result<> refresh();
  // Call after ENOSPC.
  void release_reserve_file();
  Result<> remove_segment(SegmentId segment);
  // Blobs count as used from when they are buffered. `byte_count` is negative once they are
  // written.
  void add_buffered_bytes(int64_t byte_count) { buffered_bytes_ += byte_count; }
  void record_file_growth(uint64_t byte_count) { free_bytes_ -= static_cast<int64_t>(byte_count); }
  // The garbage that the cleaner cannot free. Nobody waits for it.
  void set_unreclaimable_bytes(uint64_t byte_count) { unreclaimable_bytes_ = byte_count; }
  // How far the log has outrun the cleaner since the garbage exceeded its bound.
  void set_cleaning_debt(uint64_t byte_count) { cleaning_debt_bytes_ = byte_count; }

  // kBusy if the cleaner is about to make room for `use`, and kNoSpace if it cannot.
  Result<> check_space(SpaceUse use) const;
  // For a removal that frees nothing, but adds `byte_count` bytes to a snapshot's history. Beyond
  // the share of kRemoval, such removals may take only a part of the reserve file.
  Result<> admit_retained_removal(uint64_t byte_count);
  // Raises `reservation` to `byte_count`, or fails with kNoSpace.
  Result<> reserve_space(SpaceReservation& reservation, uint64_t byte_count);

  SpaceUsage get_usage() const;
  uint64_t get_reclaimable_bytes() const;
  // What the cleaner and checkpoints can write, with the reserve and the reserve file.
  uint64_t get_writable_bytes() const {
    return std::max<int64_t>(free_bytes_ - buffered_bytes_, 0);
  }
  // Whether the reclaimable garbage exceeds the space that new data can use without cleaning.
  bool needs_cleaning() const;
  // For a LogThrottle. It rises with the cleaning debt. While cleaning is needed, it also rises as
  // the headroom of kData falls from the size of the reserve to 0, so that heavy writers leave that
  // headroom to light ones.
  double get_cleaner_lag() const;
  // What `use` can take without cleaning. Negative if it has a deficit.
  int64_t get_headroom(SpaceUse use) const;

 private:
  int64_t get_available_bytes() const;

  const Path directory_;
  const std::optional<uint64_t> configured_reserve_bytes_;
  SegmentSet& segments_;
  std::mutex measurement_mutex_;
  uint64_t allocated_reserve_file_bytes_ = 0;  // Guarded by measurement_mutex_.
  std::atomic<uint64_t> capacity_bytes_ = 0;
  std::atomic<int64_t> reserve_bytes_ = 0;
  std::atomic<int64_t> reserve_file_bytes_ = 0;  // Set aside even while the file does not exist.
  std::atomic<int64_t> free_bytes_ = 0;          // Includes the allocated reserve file.
  std::atomic<int64_t> buffered_bytes_ = 0;
  std::atomic<uint64_t> unreclaimable_bytes_ = 0;
  std::atomic<uint64_t> cleaning_debt_bytes_ = 0;
  std::atomic<int64_t> excess_history_bytes_ = 0;  // See admit_retained_removal.
  const SpaceReservation::Total reservation_total_ = std::make_shared<std::atomic<uint64_t>>();
};

}  // namespace cellfs::store
