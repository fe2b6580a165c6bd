// What live clients hold: locks, orphans and releases. It is kept only in memory, so a holder that
// it does not know (after a restart or a move) gets one full hold in which to renew. No I/O: time
// is an argument. Thread-safe.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "fileserver/calls/callback_table.h"

namespace cellfs::fileserver {

class HoldTable {
 public:
  static constexpr Duration kHoldDuration = CallbackTable::kMaxAbsenceDuration;
  // Stands for the clients that may have an orphan open, but have not said so yet.
  static constexpr SessionKey kUnknownSession{};

  // Starts or restarts the session's hold on its locks on `file`.
  void hold_locks(ObjectKey file, const SessionKey& session, TimePoint now);
  void release_locks(ObjectKey file, const SessionKey& session);
  // Once is_lock_holder_alive has returned false, another session may be taking the locks, so
  // renew_locks returns false too. Until then, even a late renewal succeeds.
  bool renew_locks(ObjectKey file, const SessionKey& session, TimePoint now);
  bool is_lock_holder_alive(ObjectKey file, const SessionKey& session, TimePoint now);

  void add_orphan(ObjectKey orphan, const SessionKey& session, TimePoint expiry);
  // Adds an orphan that was found on disk, unless it is known. Returns whether it did.
  bool adopt_orphan(ObjectKey orphan, TimePoint now);
  // Ignores an orphan that was not added. An `expiry` in the past ends the session's hold.
  void renew_orphan(ObjectKey orphan, const SessionKey& session, TimePoint expiry);
  void forget_orphan(ObjectKey orphan);  // It has a name again.
  // Removes and returns at most `max_count` orphans that nobody holds, of one volume that is at
  // least `first_volume`.
  std::vector<ObjectKey> take_unheld_orphans(size_t max_count, TimePoint now,
                                             VolumeId first_volume = {});

  // After a restart or a move, a mount can have a file open without its callback. Until the grace
  // period ends, a removed file becomes an orphan, so that the mount can come back and hold it.
  void start_grace_period(VolumeId volume, TimePoint now);
  Duration get_remaining_grace(VolumeId volume, TimePoint now) const;

  void hold_release(VolumeId volume, uint64_t release, TimePoint now);
  std::vector<uint64_t> list_held_releases(VolumeId volume, TimePoint now) const;

  // Forgets the volume's lock holders and orphans, because clients may have renewed them elsewhere.
  void forget_volume(VolumeId volume);
  void remove_expired_holds(TimePoint now);

 private:
  struct LockHold {
    TimePoint expiry;
    bool is_revoked = false;
  };

  mutable std::mutex mutex_;
  std::map<std::pair<ObjectKey, SessionKey>, LockHold> lock_holds_;
  std::map<ObjectKey, std::map<SessionKey, TimePoint>> orphan_expiries_;
  std::map<std::pair<VolumeId, uint64_t>, TimePoint> release_expiries_;
  std::map<VolumeId, TimePoint> volume_grace_ends_;
  std::atomic<TimePoint> last_volume_grace_end_;  // Spares most removals the mutex.
};

}  // namespace cellfs::fileserver
