#include "fileserver/calls/snapshot_holds.h"

#include "fileserver/volumes/labels.h"

namespace cellfs::fileserver {

void SnapshotHolds::hold_snapshot(VolumeId id, const volume::Volume& volume, SnapshotId snapshot,
                                  TimePoint now) {
  Result<volume::SnapshotPin> pin = volume.pin_snapshot(snapshot);
  if (!pin) return;
  const auto metadata = volume.get_info().metadata;
  const pb::Snapshot* labelled = volume::find_snapshot(*metadata, snapshot);
  const bool is_backup =
      labelled != nullptr && std::ranges::any_of(labelled->labels(), [](const std::string& label) {
        return label == kBackupLabel || label.starts_with(kHeldLabelPrefix);
      });
  const std::scoped_lock lock(mutex_);
  std::map<SnapshotId, Hold>& holds = holds_[id];
  if (!is_backup && !holds.contains(snapshot)) return;
  holds[snapshot] = {*std::move(pin), now + HoldTable::kHoldDuration};
  if (holds.size() > kMaxHoldsPerVolume) holds.erase(holds.begin());
}

void SnapshotHolds::start_grace_period(VolumeId id, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  grace_period_ends_[id] = now + HoldTable::kHoldDuration;
}

bool SnapshotHolds::is_held(VolumeId id, SnapshotId snapshot) {
  const std::scoped_lock lock(mutex_);
  const auto holds = holds_.find(id);
  return holds != holds_.end() && holds->second.contains(snapshot);
}

bool SnapshotHolds::has_grace_period(VolumeId id) {
  const std::scoped_lock lock(mutex_);
  return grace_period_ends_.contains(id);
}

void SnapshotHolds::remove_expired_holds(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(grace_period_ends_, [now](const auto& item) { return item.second <= now; });
  for (auto& [id, holds] : holds_)
    std::erase_if(holds, [now](const auto& item) { return item.second.expiry <= now; });
  std::erase_if(holds_, [](const auto& item) { return item.second.empty(); });
}

}  // namespace cellfs::fileserver
