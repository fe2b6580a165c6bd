#include "fileserver/calls/snapshot_holds.h"

#include "fileserver/volumes/labels.h"

namespace cellfs::fileserver {

void SnapshotHolds::hold_snapshot(VolumeId id, const volume::Volume& volume, SnapshotId snapshot,
                                  TimePoint now) {
  Result<volume::SnapshotPin> pin = volume.pin_snapshot(snapshot);
  if (!pin) return;
  const bool is_backup =
      get_labelled_snapshot(*volume.get_info().metadata, kBackupLabel) == snapshot;
  const std::scoped_lock lock(mutex_);
  std::map<SnapshotId, Hold>& holds = holds_[id];
  if (!is_backup && !holds.contains(snapshot)) return;
  holds[snapshot] = {*std::move(pin), now + HoldTable::kHoldDuration};
  if (holds.size() > kMaxHoldsPerVolume) holds.erase(holds.begin());
}

void SnapshotHolds::remove_expired_holds(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  for (auto& [id, holds] : holds_)
    std::erase_if(holds, [now](const auto& item) { return item.second.expiry <= now; });
  std::erase_if(holds_, [](const auto& item) { return item.second.empty(); });
}

}  // namespace cellfs::fileserver
