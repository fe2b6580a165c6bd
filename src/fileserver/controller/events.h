// The inputs and outputs of a VolumeController.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"
#include "fileserver/jobs/plan.h"
#include "fileserver/standby/protocol.h"

namespace cellfs::fileserver {

// The primary's mirror to the standby, in this process.
enum class MirrorStatus { kNone, kCatchingUp, kInSync, kFailed };

struct CopyStatus {
  uint64_t paired_term = 0;
  uint64_t store_id = 0;
  bool is_intact = true;  // Not damaged, not known to be rolled back, and on a usable partition.
  bool is_peer_lost =
      false;  // The store of the term's other copy is retired, or no entry names it.
  bool is_disk_stalled = false;
  bool is_disk_full = false;
};

// The server's state as it concerns one volume. It accompanies every event, so a missed
// notification delays a decision but cannot change it.
struct Observation {
  TimePoint now;

  // Null if no entry names this server.
  const pb::VolumeEntry* entry = nullptr;
  // The entries include every change that was committed before this time. Zero until a majority has
  // answered: a lagging member could show a term or a job that an earlier process has left.
  TimePoint confirmation_time{};
  uint64_t vouch_generation = 0;
  bool is_imported = false;      // The database comes from an export, and awaits surviving copies.
  bool is_saving_entry = false;  // In the EntryCache. Until then, a vouch can lose it.
  // After a vouch, the database may repeat a drop that one of this server's entries has undone.
  bool is_returning_entries = false;

  std::optional<CopyStatus> read_write;
  std::optional<CopyStatus> standby;

  // As the primary.
  MirrorStatus mirror = MirrorStatus::kNone;
  bool has_lease = false;          // For `mirror`.
  Duration peer_stall_duration{};  // Of the disk that `mirror` writes to.
  bool is_peer_stopping = false;   // The standby's server has begun a planned stop.
  bool has_fill_lease = false;     // From the server of get_fill_target.
  bool has_fill_permit = false;
  bool needs_base_space = false;  // See needs_standby_base_space.
  JobDemand demand = JobDemand::kNone;

  // As the standby.
  bool is_proven_by_runtime_directory = false;  // A restored virtual machine has an old one too.
  TimePoint grant_expiry{};                     // Of the lease under which the primary serves.
  // From then on, the primary has neither renewed that lease nor answered a probe.
  TimePoint silence_time = TimePoint::max();
  bool may_evict_itself = false;  // The primary's store is retired, and the standby's is usable.
  bool is_primary_retired = false;

  // What jobs/plan.h selects.
  Step job_step = Step::kNone;
  Step replica_step = Step::kNone;
  uint64_t transfer_count = 0;  // See LocalVolume.
};

// Each runs one action at a time and reports its end, so no slot waits behind another. In
// particular, an eviction never waits behind a transfer or a mirrored commit.
enum class ActionSlot { kRole, kTransfer, kProposal, kJob, kReplica };
inline constexpr size_t kSlotCount = 5;

enum class ActionKind {
  kNone,
  // These do not wait, and report no end.
  kRequestEntries,  // Advances confirmation_time, and then causes an event.
  kAwaitEntrySave,  // Causes an event when is_saving_entry may have ended.
  kRequestFillPermit,
  kReleaseFillPermit,
  kCancelTransfer,
  kRegisterPairing,  // Causes PairingRegistered.
  kStartShipping,    // Makes the mirror synchronous.
  kAdvanceBase,
  kDropBase,
  kFailMirror,
  kStopServing,
  kRevokeLease,
  kDetachStandby,
  kEndInheritedLeases,
  kHoldAcknowledgements,
  kReleaseAcknowledgements,
  // ActionSlot::kRole.
  kPair,
  kUnpair,  // Detaches the mirror, and serves alone.
  kDemote,
  kMarkRolledBack,
  kComparePositions,
  kPropose,  // Also on ActionSlot::kProposal.
  kAnnouncePromotion,
  kActivate,
  kDropStandby,
  // ActionSlot::kTransfer.
  kFill,      // Ends with an asynchronous mirror.
  kFillNext,  // Copies snapshots to the entry's next_standby_server.
  // ActionSlot::kJob and ActionSlot::kReplica.
  kRunStep,
};

struct Action {
  ActionKind kind = ActionKind::kNone;
  std::optional<ActionSlot> slot = {};  // If present, the host must send ActionEnded.
  size_t retry_count = 0;
  uint64_t term = 0;
  std::string server = {};            // Of a fill.
  pb::StandbyProposal proposal = {};  // Of kPropose.
  Step step = Step::kNone;            // Of kRunStep.
  bool needs_full_copy = false;       // Of kFill.
  bool accepts_lost_copy = false;     // Of a comparison: a standby without the term has lost it.
  bool is_outage = false;             // Of kUnpair: the standby is expected to catch up.
  bool is_current = false;            // Of kActivate. Otherwise the volume is offline.
  bool inherits_leases = false;       // Of kActivate: the former primary's clients may have some.
};

// What a peer has answered to an action.
struct PeerReply {
  SyncState sync_state = SyncState::kUnknown;  // Of this server's copy, after a comparison.
  pb::StoreEntry store = {};                   // After a comparison or a fill.
  bool has_ended_callbacks = false;            // After an announcement.
};

struct ObservationChanged {};  // Or Decision::wake_time has come.
struct ClaimEnded {};          // A job's step that has failed may succeed now.
struct ActionEnded {
  ActionSlot slot{};
  Result<PeerReply> result;
};
struct PairingRegistered {
  uint64_t term = 0;
};
struct StandbyPromoted {  // From the standby, which may precede the entry.
  uint64_t term = 0;
};
struct PrimaryStopped {  // From the former primary.
  uint64_t term = 0;
  bool has_ended_callbacks = false;
};
struct StandbyDamaged {
  uint64_t term = 0;
};
using Event = std::variant<ObservationChanged, ClaimEnded, ActionEnded, PairingRegistered,
                           StandbyPromoted, PrimaryStopped, StandbyDamaged>;

struct Decision {
  std::vector<Action> actions;  // To be started in order, before the observation can change.
  TimePoint wake_time = TimePoint::max();
};

}  // namespace cellfs::fileserver
