// The locks and releases that live clients hold. It is kept only in memory, so a holder that it
// does not know (after a restart or a move) gets one full hold in which to renew. No I/O: time is
// an argument. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/pause_history.h"
#include "fileserver/calls/callback_table.h"

namespace cellfs::fileserver {

class HoldTable {
 public:
  // A client that is unreachable for at most this long keeps its locks and open files. The server's
  // own `pauses` do not count.
  static constexpr Duration kHoldDuration = 20s;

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

  void hold_release(VolumeId volume, uint64_t release, TimePoint now);
  std::vector<uint64_t> list_held_releases(VolumeId volume, TimePoint now) const;

  // Forgets the volume's lock holders, because they may have renewed their locks elsewhere.
  void forget_volume(VolumeId volume, TimePoint now);
  void remove_expired_holds(TimePoint now);

 private:
  struct LockHold {
    TimePoint expiry;
    bool is_revoked = false;
  };

  const PauseHistory& pauses_;
  mutable std::mutex mutex_;
  std::map<std::pair<ObjectKey, SessionKey>, LockHold> lock_holds_;
  std::map<std::pair<VolumeId, uint64_t>, TimePoint> release_expiries_;
  std::map<VolumeId, TimePoint> forget_times_;  // Within the last hold.
};

}  // namespace cellfs::fileserver
