// Puts the contents of a change stream into a volume.
#pragma once

#include <optional>

#include "maintenance/release_copies.h"
#include "maintenance/stored_copies.h"
#include "maintenance/tool.h"
#include "stream/stream.h"

namespace cellfs::maintenance {

struct RestoreTarget {
  std::string name;    // Created if it does not exist, and replaced otherwise.
  std::string server;  // Empty: the volume's own, or automatic placement.
  bool discards_current = false;
  bool must_be_new = false;  // Fails with kExists instead of replacing a volume.
  // The volume as the caller chose it, instead of `name`. kStale if it was restored since.
  std::optional<pb::VolumeEntry> expected_entry = {};
  std::optional<uint64_t> expected_version = {};  // kStale if the volume was written since.
  bool requires_lost = false;  // kExists if the volume's server has its current contents.
  std::optional<ServerCopy> standby = {};        // The volume gets its snapshots.
  std::vector<std::string> content_labels = {};  // For a snapshot of the restored contents.
  bool keeps_released_mount_points = true;       // See ReleasedMountPoints.
  bool keeps_revocations = false;                // As in pb::BeginRestore.
};

struct RestoreReport {
  std::string server;
  // The removed volume that holds the replaced contents and snapshots, if there were any.
  std::string replaced_volume_name;
  std::string snapshot_problem;   // Why the volume lacks its earlier snapshots, if it does.
  uint64_t damaged_bytes = 0;     // They were unreadable when the stream was made, and remain so.
  uint64_t restricted_count = 0;  // Of the inodes that lost access because of keeps_revocations.
};

// kOutcomeUnknown, meaning partly done, unless a dump's `damaged_bytes` is 0.
[[nodiscard]] Result<> check_no_damage(uint64_t damaged_bytes);

// Call it before a backup that was found by `volume_name` is restored into the volume of that name,
// because the name may have passed to another person's volume. Consumes the header of `source`.
Task<Result<>> check_backup_owner(client::LocationClient& location, std::string volume_name,
                                  stream::RecordSource& source, TimePoint deadline);

// `source` is a full stream, or a difference from the stream that was last restored into the
// volume. It is read on worker threads. A failure leaves the volume as it was, and creates none.
// Requires Tool::load_servers.
Task<Result<RestoreReport>> restore_volume(Tool& tool, RestoreTarget target,
                                           stream::RecordSource& source);

using ChunkSink = std::function<Task<Result<>>(std::string)>;
using ChunkProducer = std::function<Task<Result<>>(ChunkSink)>;

// Only the copies of an in-sync pair end its term, so a restore may do that only if neither is
// left. kConflict if one is.
Task<Result<>> check_pair_is_lost(Tool& tool, const pb::VolumeEntry& entry);

// Starts a restore job on `server` (empty: the volume's own). kStale if the volume was restored
// since `entry` was read. The job ends the term of an in-sync pair that has lost both copies.
Task<Result<pb::VolumeEntry>> start_restore_job(Tool& tool, pb::VolumeEntry entry,
                                                std::string server);
// For a job that its server has refused to begin.
Task<> cancel_restore_job(Tool& tool, uint64_t job_id);
// Supplies the contents for the restore job of `entry`, and waits for the job's end.
Task<Result<RestoreReport>> run_restore_job(Tool& tool, pb::VolumeEntry entry, RestoreTarget target,
                                            ChunkProducer produce_chunks);

// Both of those, for contents at `position`, which then get the mount points of a newer release.
Task<Result<RestoreReport>> replace_contents(Tool& tool, pb::VolumeEntry entry,
                                             RestoreTarget target, VolumePosition position,
                                             ChunkProducer produce_chunks);

// If no read-only copy has a restored volume's last release, this releases the same contents again
// or, if they are lost, the restored contents.
Task<Result<>> renew_lost_release(Tool& tool, VolumeId id);
// The same after the restore job of `entry`, so a failure is kOutcomeUnknown, meaning partly done.
Task<Result<>> finish_restore(Tool& tool, const pb::VolumeEntry& entry);

// The read-write volumes that `server` has, by ID. `ids` may be empty for all.
Task<Result<std::map<uint64_t, pb::LocalVolume>>> list_read_write_volumes(
    Tool& tool, std::string server, std::vector<uint64_t> ids);

}  // namespace cellfs::maintenance
