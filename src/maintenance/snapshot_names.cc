#include "maintenance/snapshot_names.h"

#include "base/snapshot_labels.h"

namespace cellfs::maintenance {

std::set<SnapshotName> list_snapshot_names(const Snapshots& snapshots) {
  std::set<SnapshotName> names;
  for (const pb::Snapshot& snapshot : snapshots) {
    for (const std::string& label : snapshot.labels()) {
      if (is_user_label(label)) names.emplace(label, snapshot.volume_version());
    }
  }
  return names;
}

void record_snapshot_names(const pb::LocalVolume& volume, const pb::Snapshot& clone,
                           pb::DumpEntry& dump) {
  std::map<std::string, uint64_t> versions_by_label;
  for (const SnapshotName& name : list_snapshot_names(volume.snapshots()))
    versions_by_label.insert(name);
  versions_by_label.erase(kBackupLabel);
  for (const std::string& label : clone.labels())
    versions_by_label.try_emplace(label, clone.volume_version());
  for (const auto& [label, version] : versions_by_label) {
    pb::Snapshot& snapshot = *dump.add_snapshots();
    snapshot.set_volume_version(version);
    snapshot.add_labels(label);
  }
  dump.set_listed_version(volume.volume_version());
  dump.set_listed_epoch(volume.epoch());
  dump.set_volume_version(clone.volume_version());
}

// Every run replaces the other names, and an idle volume must not get an entry for that.
bool may_record_deletion(const pb::DumpEntry& dump, const pb::DumpEntry& earlier) {
  // An evicted standby can have a name that was created and deleted between the two runs.
  if (dump.listed_epoch() > std::max(earlier.listed_epoch(), earlier.snapshot_id() + 1))
    return true;
  const std::set<SnapshotName> names = list_snapshot_names(dump.snapshots());
  return std::ranges::any_of(list_snapshot_names(earlier.snapshots()), [&](const auto& name) {
    return name.first != kBackupLabel && !name.first.starts_with(kNightlyLabelPrefix) &&
           !name.first.starts_with(kHourlyLabelPrefix) && !names.contains(name);
  });
}

// Only the current version gets new names, so a missing name of an earlier one was deleted.
void update_snapshot_names(RestoreTarget& target, const Snapshots& snapshots,
                           uint64_t listed_version, uint64_t restored_version) {
  std::set<SnapshotName> names = list_snapshot_names(snapshots);
  for (pb::Snapshot& snapshot : *target.standby->copy.mutable_snapshots()) {
    const uint64_t version = snapshot.volume_version();
    const auto labels = std::exchange(*snapshot.mutable_labels(), {});
    for (const std::string& label : labels) {
      if (names.erase({label, version}) > 0 || !is_user_label(label) || version >= listed_version)
        snapshot.add_labels(label);
    }
  }
  for (const auto& [label, version] : names) {
    if (version == restored_version) target.content_labels.push_back(label);
  }
}

void update_snapshot_names(RestoreTarget& target, const pb::DumpEntry& dump) {
  if (!target.standby || dump.snapshots().empty()) return;
  const pb::StoredCopyInfo& copy = target.standby->copy;
  const bool predates_listing = copy.incarnation() < dump.incarnation() ||
                                (copy.epoch() != 0 && copy.epoch() < dump.listed_epoch());
  update_snapshot_names(target, dump.snapshots(),
                        predates_listing ? UINT64_MAX : dump.listed_version(),
                        dump.volume_version());
}

}  // namespace cellfs::maintenance
