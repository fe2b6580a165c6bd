// The protocol of a volume with a synchronous standby. controller/volume_controller.h runs it.
//
// The location entry has a term, and says whether the standby is in sync. A primary first records
// durably that it is paired in that term, and from then on serves only under the standby's lease
// and completes only commits that the standby has confirmed. Then it proposes "in sync". The term
// ends with an eviction or a promotion, which the database orders. Commits flow only between the
// two processes that paired, so after a restart of either the term can only end. A promoted
// standby serves once the primary has stopped, or the lease is revoked and has expired.
//
// A fill overwrites the standby, so the primary must never have less than it. The database has the
// primary's position before the standby receives a snapshot, which exposes a rollback to before
// that. Commits flow only once it has the position of the pairing, and a later process compares
// those.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <utility>

#include "base/clock.h"
#include "proto/server_state.pb.h"
#include "proto/standby.pb.h"

namespace cellfs::fileserver {

inline constexpr Duration kStandbyLeaseDuration = 1250ms;
inline constexpr Duration kStandbyLeaseMargin = 10ms;  // For clocks that run at different rates.

// A server that is silent for this long counts as lost.
inline constexpr Duration kServerLossTimeout = 30s;
// A standby's disk that leaves a write unanswered for this long has failed.
inline constexpr Duration kMaxStandbyStallDuration = 10s;

// After a planned change, acknowledgements wait this long for the standby to catch up. One that
// needs longer has failed, and the primary serves alone as after an eviction.
inline constexpr Duration kPlannedCatchUpTimeout = 3s;

// The primary counts from its request, so its lease ends before the grantor's.
inline TimePoint compute_lease_expiry(TimePoint request_time) {
  return request_time + kStandbyLeaseDuration - kStandbyLeaseMargin;
}

// The standby's side of a lease. A new one counts as granted, which covers an earlier process.
class LeaseGrantor {
 public:
  explicit LeaseGrantor(TimePoint now) : expiry_(now + kStandbyLeaseDuration) {}

  bool try_renew(TimePoint now) {
    if (!is_revoked_) expiry_ = now + kStandbyLeaseDuration;
    return !is_revoked_;
  }
  void revoke() { is_revoked_ = true; }
  TimePoint get_expiry() const { return expiry_; }
  // Missing renewals may be this server's fault, so it asks the primary before the lease expires.
  bool needs_probe(TimePoint now) const {
    return !is_revoked_ && now >= expiry_ - kStandbyLeaseDuration * 2 / 3;
  }
  // The primary has answered a probe, and will end the term itself.
  void record_probe(TimePoint now) { probe_expiry_ = now + kStandbyLeaseDuration; }
  TimePoint get_silence_time() const { return std::max(expiry_, probe_expiry_); }
  // Of a replaced primary. If its lease has not expired, it has resigned.
  TimePoint get_service_end(TimePoint now) const { return std::min(now, expiry_); }

 private:
  TimePoint expiry_;
  TimePoint probe_expiry_{};
  bool is_revoked_ = false;
};

// Whether a copy has every commit that it confirmed or acknowledged in its term.
enum class SyncState { kUnknown, kCurrent, kBehind };

// The volume's version and epoch. Within a term, one copy's commits are a prefix of the other's.
using PairPosition = std::pair<uint64_t, uint64_t>;

inline SyncState compare_positions(PairPosition own, PairPosition peer) {
  return own >= peer ? SyncState::kCurrent : SyncState::kBehind;
}

// The standby that received the commits of a paired primary. Null if `entry` no longer names it.
const pb::StandbyEntry* find_paired_standby(const pb::VolumeEntry& entry,
                                            const pb::CopyState& primary);

// Whether `primary` can still have the only current copy of `term`, by the entry of a server that
// has no copy of that term. The primary's own entry may come from a database that was rolled back.
inline bool is_still_primary(const pb::VolumeEntry& entry, const std::string& primary,
                             uint64_t term) {
  return entry.server() == primary && entry.promoted_term() < term &&
         (entry.standby_term() == term || !entry.standby().is_in_sync());
}

// The other copy of the term in which the entry's server was promoted.
inline const pb::StandbyEntry& get_former_primary(const pb::VolumeEntry& entry) {
  return entry.has_former_standby() ? entry.former_standby() : entry.standby();
}

// What the primary's running job needs. Each includes the first.
enum class JobDemand {
  kNone,
  kNoFill,      // A move prepares its handoff.
  kSingleCopy,  // A handoff or a restore's last commit follows, which cannot be mirrored.
  kSwitchover,  // The move's target is the standby.
};

// Whether the entry's job is a move to the standby's server.
bool is_moving_to_standby(const pb::VolumeEntry& entry);
// Whether that move promotes the standby instead of copying the volume.
bool is_switchover(const pb::VolumeEntry& entry);
// Whether the entry's job runs on a single copy from its start. The standby catches up afterwards.
bool needs_single_copy(const pb::VolumeEntry& entry);

}  // namespace cellfs::fileserver
