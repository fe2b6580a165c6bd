// Decides the next step for a volume from its location entry and its durable local state. These are
// pure functions, and no job keeps other state, so a restarted server resumes by asking them again.
#pragma once

#include "fileserver/volumes/labels.h"
#include "fileserver/volumes/local_status.h"

namespace cellfs::fileserver {

// The newest releases that every holder retains, for `volume rollback`.
inline constexpr uint64_t kRetainedReleaseCount = 4;
inline constexpr uint64_t kMaxReleaseCount = 256;

enum class Step {
  kNone,
  // The read-write volume.
  kCreate,
  kRemove,
  kRelease,
  kCopyToTarget,   // Ends with the handoff.
  kSendDecision,   // Of a move that was handed off, or whose source cannot tell.
  kRepeatHandoff,  // Only tells the target, because the entry may be obsolete.
  kAbandonMove,    // On the target, which has not got the volume from a source that is lost.
  kCompleteJob,    // Its work is durable here.
  kFailJob,
  kUpdateVolume,  // Name, settings, removal and labels.
  kDiscardRestore,
  kMarkRolledBack,
  kMarkUnassigned,
  kRetainCopy,  // Gets a displaced copy an entry as a removed volume.
  kOfferCopy,   // Tells an imported database that the volume has survived here.
  kAdoptCopy,   // Gives that copy the entry's incarnation.
  kDropVolume,
  kDropIncoming,
  // The read-only copy.
  kCatchUp,
  kUpdateReplica,
  kDiscardRelease,
  kDropReplica,
};

// Whether the read-write volume must not change until its standby is evicted or promoted.
bool awaits_standby_step(const std::string& server, const pb::VolumeEntry* entry,
                         const LocalVolumeStatus& local_status);

// The standby is promoted, and its activation has yet to make it the read-write copy.
bool awaits_activation(const pb::VolumeEntry& entry, const LocalVolumeStatus& local_status);

// Whether the step is safe only if `entry` is at least as new as the local status. Another server
// can stage data here before this one has seen the job.
bool requires_current_entry(Step step);

// `entry` is null if the database no longer has one that names `server`. For the read-write volume
// it must be at least as new as any entry that an earlier process of this server saw.
Step plan_volume_step(const std::string& server, const pb::VolumeEntry* entry,
                      const LocalVolumeStatus& local_status);
Step plan_replica_step(const std::string& server, const pb::VolumeEntry* entry,
                       const LocalVolumeStatus& local_status);

// Labels the committed release, and removes the labels of ended jobs and unused releases.
LabelChanges plan_label_changes(const pb::VolumeEntry& entry, const LocalCopyStatus& copy);

bool has_settings_of(const pb::VolumeEntry& entry, const LocalCopyStatus& copy);
// Whether a read-only copy can be the base of a difference.
bool is_intact(const LocalCopyStatus& replica);

}  // namespace cellfs::fileserver
