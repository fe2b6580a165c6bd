// Which sessions cache which objects, and which invalidations of an object are outstanding.
// No I/O: time is an argument. Thread-safe; a shard's lock precedes a session's.
//
// A reader verifies what it read after adding its callback, and a writer breaks callbacks after its
// change is visible. So every reader either sees the change or gets an invalidation.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "fileserver/calls/callback_policy.h"
#include "fileserver/calls/recovery_hold.h"
#include "fileserver/calls/session.h"

namespace cellfs::fileserver {

// Pseudo-inodes for the callbacks that do not cover a single inode.
inline constexpr InodeId kWholeVolume{0};
inline constexpr InodeId kCurrentRelease{UINT64_MAX};

struct ObjectKey {
  VolumeId volume{};
  InodeId inode{};

  auto operator<=>(const ObjectKey&) const = default;
};

struct CallbackTableOptions {
  size_t max_callback_count = size_t{1} << 21;
  size_t shard_count = 1024;
  // Until then, unknown clients may hold leases of an earlier process, so no barrier is released.
  TimePoint recovery_end;
};

class CallbackTable {
 public:
  // For this long after a directory's first change, a session that tracks names keeps its callback.
  static constexpr Duration kNameTrackingDuration = 2s;
  // More readers of a release would all call at once if notified. They learn of a new release from
  // their next call or renewal instead, so within one lease.
  static constexpr size_t kMaxNotifiedReaderCount = 256;

  // One call's permission to add callbacks.
  struct Grant {
    std::shared_ptr<Session> session;
    pb::LeaseState lease;
    bool allows_callbacks = false;
    CallbackRequest request = {};
  };

  struct BreakResult {
    size_t invalidation_count = 0;
    bool is_outstanding = false;  // Some client may still use its cached copy.
  };

  explicit CallbackTable(const CallbackTableOptions& options);
  ~CallbackTable();

  // Starts a call that may add callbacks on inodes of the read-write `volume`. If the session has
  // no callback on the whole volume, it gets one provided that `is_authorized` returns true.
  Grant begin_call(
      std::shared_ptr<Session> session, VolumeId volume, TimePoint now,
      const std::function<bool()>& is_authorized = [] { return true; });
  // Returns false if the table is full or should_grant_callback refuses. Only a holder that
  // `may_read` is told names in the invalidation.
  bool add_callback(const Grant& grant, ObjectKey key, bool may_read, TimePoint now,
                    Duration time_since_change = Duration::max());

  // Sends `details`, completed with `key`, to every holder but `writer`. `barrier` is held until no
  // invalidation of `key` is outstanding, earlier ones included. Both may be null. Without
  // `awaits_writer`, the earlier invalidations that were sent to `writer` do not count.
  BreakResult break_callbacks(ObjectKey key, const pb::Invalidation& details, const Session* writer,
                              const std::shared_ptr<Barrier>& barrier, TimePoint now,
                              bool awaits_writer = true);
  // Holds `barrier` in the same way, and breaks nothing. Returns whether it is held.
  bool await_invalidations(ObjectKey key, const std::shared_ptr<Barrier>& barrier, TimePoint now);

  // When another session last asked for a callback below the root of `volume`, unless it has gone
  // on to another volume. It guides only a policy.
  TimePoint find_last_use(VolumeId volume, const Session* ignored_session);

  // While a volume is withdrawn, begin_call allows no callbacks once kWholeVolume has been broken.
  void set_withdrawn(VolumeId volume, bool is_withdrawn);

  RecoveryHold& get_recovery_hold() { return recovery_hold_; }

  // Releases barriers whose leases have run out, and makes room in the table. Call it often, from
  // one thread.
  void advance_time(TimePoint now);

  // These take no lock.
  size_t get_callback_count() const;
  uint64_t get_invalidation_count() const { return invalidation_count_; }
  uint64_t get_eviction_count() const { return eviction_count_; }

 private:
  struct Holder;
  struct Entry;
  struct Shard;

  Shard& get_shard(ObjectKey key);
  bool await_holders(Shard& shard, Entry& entry, const std::shared_ptr<Barrier>& barrier,
                     TimePoint now, const Session* ignored_session = nullptr);
  bool await_recovery(ObjectKey key, const std::shared_ptr<Barrier>& barrier, TimePoint now);
  void expire_barriers(TimePoint now);
  void remove_unused_entries(Shard& shard, TimePoint now);
  void evict_callbacks(Shard& shard, TimePoint now);

  // A shard may exceed its share while the table has room: one object's holders are in one shard.
  const size_t shard_share_;
  RecoveryHold recovery_hold_;
  std::vector<Shard> shards_;
  size_t next_swept_index_ = 0;
  alignas(64) std::atomic<size_t> holder_count_ = 0;
  std::atomic<uint64_t> invalidation_count_ = 0;
  std::atomic<uint64_t> eviction_count_ = 0;

  std::mutex waiting_mutex_;  // Follows a shard's lock.
  std::set<std::shared_ptr<Session>> awaited_sessions_;
};

}  // namespace cellfs::fileserver
