// The locks and releases that live clients hold. It is kept only in memory, so a holder that it
// does not know (after a restart or a move) gets one full hold in which to renew, less its
// UnrenewedDurations entry. No I/O: time is an argument. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/pause_history.h"
#include "fileserver/calls/callback_table.h"

namespace cellfs::fileserver {

// For how long earlier servers have served a volume since each lock holder's last renewal. It omits
// the server that received that renewal, so a live holder gets a full hold after one move.
using UnrenewedDurations = std::map<SessionKey, Duration>;

class HoldTable {
 public:
  // A client that is unreachable for at most this long keeps its locks and open files. The server's
  // own `pauses` do not count.
  static constexpr Duration kHoldDuration = 20s;
  // A lease on a volume also delays reads and changes of rights. So its holder can renew it only
  // for this long after the first recall.
  static constexpr Duration kMaxRecalledRenewalDuration = 40s;

  explicit HoldTable(const PauseHistory& pauses = PauseHistory::get_empty()) : pauses_(pauses) {}

  // Starts or restarts the session's hold on its locks on `file`.
  void hold_locks(ObjectKey file, const SessionKey& session, TimePoint now);
  void release_locks(ObjectKey file, const SessionKey& session);
  // Once is_lock_holder_alive has returned false, another session may be taking the locks, so
  // renew_locks returns false too. Until then, even a late renewal succeeds.
  bool renew_locks(ObjectKey file, const SessionKey& session, TimePoint now);
  // No hold ends within kHoldDuration of `service_start`, since which the volume has been served.
  // Without that time, the hold of an unknown holder starts now.
  bool is_lock_holder_alive(ObjectKey file, const SessionKey& session, TimePoint now,
                            std::optional<TimePoint> service_start = {});

  // The files of `volume` on which sessions other than `session` have had a hold lately.
  std::vector<InodeId> list_foreign_holds(VolumeId volume, const SessionKey& session) const;
  // A call waits for the lease on `volume`, whose `holder` is alive.
  void record_volume_recall(VolumeId volume, const SessionKey& holder, TimePoint now);
  // The last one, unless it is older than a hold.
  TimePoint find_volume_recall_time(VolumeId volume) const;
  // The holds on inode 0, in any volume, whose time has passed.
  std::vector<std::pair<ObjectKey, SessionKey>> list_lapsed_volume_holds(TimePoint now) const;

  void hold_release(VolumeId volume, uint64_t release, TimePoint now);
  std::vector<uint64_t> list_held_releases(VolumeId volume, TimePoint now) const;

  // Forgets the volume's lock holders, because they may have renewed their locks elsewhere.
  void forget_volume(VolumeId volume, TimePoint now, UnrenewedDurations inherited_durations = {});
  // The volume has refused renewals for the last `duration`. Unknown holders get a full hold.
  void extend_holds(VolumeId volume, Duration duration, TimePoint now);
  // For the next server of `volume`. It has those of `holders` that have renewed no lock here.
  UnrenewedDurations measure_unrenewed_durations(VolumeId volume, std::set<SessionKey> holders,
                                                 TimePoint now, TimePoint service_start) const;
  void remove_expired_holds(TimePoint now);

 private:
  struct LockHold {
    TimePoint expiry;
    bool is_renewed = false;
    bool is_revoked = false;
    TimePoint renewal_end = TimePoint::max();
  };

  struct HoldRestart {
    TimePoint time;
    UnrenewedDurations inherited_durations;
  };

  // Both require mutex_.
  TimePoint get_hold_start(VolumeId volume, TimePoint service_start) const;
  Duration get_inherited_duration(VolumeId volume, const SessionKey& session) const;

  const PauseHistory& pauses_;
  mutable std::mutex mutex_;
  std::map<std::pair<ObjectKey, SessionKey>, LockHold> lock_holds_;
  std::map<std::pair<VolumeId, uint64_t>, TimePoint> release_expiries_;
  std::map<VolumeId, TimePoint> volume_recall_times_;
  std::map<VolumeId, HoldRestart> restarts_;  // Within the last hold.
};

}  // namespace cellfs::fileserver
