// Decides which snapshots a volume gets from an out-of-sync standby. Pure functions.
#pragma once

#include <set>

#include "maintenance/restore.h"
#include "proto/repository.pb.h"

namespace cellfs::maintenance {

using Snapshots = google::protobuf::RepeatedPtrField<pb::Snapshot>;
// A label that users see, with its snapshot's volume version, which a restore keeps.
using SnapshotName = std::pair<std::string, uint64_t>;

std::set<SnapshotName> list_snapshot_names(const Snapshots& snapshots);

// Records in `dump` the names that `volume` has after a backup run has cloned it as `clone`.
void record_snapshot_names(const pb::LocalVolume& volume, const pb::Snapshot& clone,
                           pb::DumpEntry& dump);
// Whether a user may have deleted a snapshot that `earlier` records or an evicted standby has.
bool may_record_deletion(const pb::DumpEntry& dump, const pb::DumpEntry& earlier);

// `snapshots` are later than the standby of `target`, and complete below `listed_version`. Omits
// the standby's names that they lack, and gives the restored contents those of `restored_version`.
void update_snapshot_names(RestoreTarget& target, const Snapshots& snapshots,
                           uint64_t listed_version, uint64_t restored_version);
// The same for the restore of `dump`.
void update_snapshot_names(RestoreTarget& target, const pb::DumpEntry& dump);

}  // namespace cellfs::maintenance
