// A value that describes one volume on this server, for the code that decides without I/O.
#pragma once

#include <set>

#include "proto/location.pb.h"
#include "proto/server_state.pb.h"
#include "volume/types.h"

namespace cellfs::fileserver {

struct LocalCopyStatus {
  pb::CopyState state;
  std::shared_ptr<const pb::VolumeMetadata> metadata;
  uint64_t version = 0;
  uint64_t store_id = 0;
  Result<> partition_health;
  std::set<uint64_t> releases_in_use;          // With those that were superseded recently.
  bool is_retired = false;                     // Its partition.
  std::set<SnapshotId> snapshots_in_use = {};  // Of those with kHeldLabelPrefix.
  bool needs_eviction_snapshot_space = false;

  uint64_t get_incarnation() const { return metadata->volume().incarnation(); }
};

struct LocalVolumeStatus {
  std::optional<LocalCopyStatus> read_write;
  std::optional<LocalCopyStatus> incoming;
  std::optional<LocalCopyStatus> replica;
  std::optional<LocalCopyStatus> staged_replica;
  std::optional<LocalCopyStatus> standby;
  bool is_claimed = false;
  bool is_restore_abandoned = false;
  bool has_uncertain_commit = false;  // Only a restart shows whether the job's work is stored.
  // The entry's store is retired, and none of this server's own is absent or has failed.
  bool is_source_lost = false;
  bool has_displaced_copy = false;  // On a usable partition.
  bool is_unlisted = false;  // The database was imported from an export that lacks the volume.
  bool is_mirrored = false;  // The standby gets the commits of `read_write`.
};

bool has_replica_on(const pb::VolumeEntry& entry, const std::string& server);
bool has_temporary_replica_on(const pb::VolumeEntry* entry, const std::string& server);
// Whether it is a temporary copy that has neither published nor sealed the entry's release.
bool is_lagging_temporary_replica(const pb::VolumeEntry* entry, const std::string& server,
                                  const pb::VolumeMetadata& replica);

// The snapshot of the entry's release, if that precedes a restore and `source` has kept it, or 0.
SnapshotId find_former_release(const pb::VolumeEntry* entry, const pb::VolumeMetadata& source);

bool has_all_acknowledged_changes(const LocalCopyStatus& copy);
// Fails with the error that file calls get: kOffline, kMoved, kNoSuchVolume or kNeedsRepair.
Result<> check_online(const LocalCopyStatus& copy);
// The same, but a removed volume that is still retained passes.
Result<> check_movable(const LocalCopyStatus& copy);

std::unexpected<Error> make_moved_error(std::string_view volume_name, const pb::Redirect& redirect);

}  // namespace cellfs::fileserver
