// Keeps a backup snapshot readable for its current readers after NAME.backup has moved on. It is
// kept only in memory; kHeldLabelPrefix keeps the snapshot through a restart or move. No clock.
// Thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "fileserver/calls/hold_table.h"
#include "volume/volume.h"

namespace cellfs::fileserver {

class SnapshotHolds {
 public:
  // Pins `snapshot` for HoldTable::kHoldDuration, if it is the backup snapshot or still held.
  void hold_snapshot(VolumeId id, const volume::Volume& volume, SnapshotId snapshot, TimePoint now);
  // Until its readers have had the time to renew their holds, every snapshot of the volume may have
  // one.
  void start_grace_period(VolumeId id, TimePoint now);
  bool is_held(VolumeId id, SnapshotId snapshot);
  bool has_grace_period(VolumeId id);
  void remove_expired_holds(TimePoint now);

 private:
  // Bounds the space that readers can retain. The oldest snapshot is dropped first.
  static constexpr size_t kMaxHoldsPerVolume = 4;

  struct Hold {
    volume::SnapshotPin pin;
    TimePoint expiry;
  };

  std::mutex mutex_;
  std::map<VolumeId, std::map<SnapshotId, Hold>> holds_;
  std::map<VolumeId, TimePoint> grace_period_ends_;
};

}  // namespace cellfs::fileserver
