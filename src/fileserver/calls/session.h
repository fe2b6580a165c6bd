// One client's lease and its stream of invalidations. No I/O: time is an argument.
#pragma once

#include <atomic>
#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "fileserver/calls/lease_record.h"
#include "proto/file.pb.h"

namespace cellfs::fileserver {

// A client chooses its session ID, so all state is keyed by the user as well.
struct SessionKey {
  SessionId session{};
  PrincipalId user{};

  auto operator<=>(const SessionKey&) const = default;
};

// Runs a callback when its last reference is dropped, on that thread. Each session that must still
// confirm an invalidation holds one reference.
class Barrier {
 public:
  using Callback = std::move_only_function<void(bool waited_for_expiry)>;

  // `completion_barrier` may be null. It is released later, once no session defers the
  // invalidation.
  explicit Barrier(Callback on_release, std::shared_ptr<Barrier> completion_barrier = nullptr)
      : on_release_(std::move(on_release)), completion_barrier_(std::move(completion_barrier)) {}
  ~Barrier() { on_release_(waited_for_expiry_); }

  void mark_expired() { waited_for_expiry_ = true; }
  const std::shared_ptr<Barrier>& get_completion_barrier() const { return completion_barrier_; }

 private:
  Callback on_release_;
  const std::shared_ptr<Barrier> completion_barrier_;
  std::atomic<bool> waited_for_expiry_ = false;
};

// One callback epoch of one client. Once it has ended, its callbacks are void and the client's next
// call opens another Session. Thread-safe. No barrier is released under its lock.
class Session {
 public:
  // Beyond this, the lease is no longer renewed and the session ends when it expires.
  static constexpr size_t kMaxUnconfirmedCount = 2048;
  // Beyond this, the session gets no new callbacks.
  static constexpr size_t kBacklogCount = 256;

  // Runs under the session's lock, and may lose the message.
  using Notifier = std::function<void(const pb::Invalidate::Request&)>;
  using QuerySender = std::function<void(const pb::QueryOpenFiles::Request&)>;  // Likewise.
  using RecallSender = std::function<void(const pb::RecallLease::Request&)>;    // Likewise.

  struct Sample {
    pb::LeaseState lease;
    bool accepts_callbacks = false;
    bool has_volume_callback = false;
  };

  // `records` may be null, and must otherwise outlive the session's calls.
  Session(SessionKey key, uint64_t epoch, Duration lease_duration, TimePoint now,
          LeaseRecordTable* records = nullptr);

  const SessionKey& get_key() const { return key_; }
  bool is_ended() const { return is_ended_; }
  bool is_ended_by_overflow() const { return is_ended_by_overflow_; }
  void set_notifier(Notifier notifier);
  void set_query_sender(QuerySender sender);
  void set_recall_sender(RecallSender sender);

  // Records the header fields of a call. It must precede the call's callbacks.
  void update_options(bool tracks_names, uint64_t abandoned_sequence);
  bool tracks_names() const { return tracks_names_; }
  bool has_abandoned(uint64_t mutation_sequence) const {
    return mutation_sequence <= abandoned_sequence_;
  }

  // Invalidates everything if `digest`, of the user's groups and roles, has changed.
  void update_identity(uint64_t digest, TimePoint now);

  // Starts a call on `volume`, and renews the lease unless an invalidation is unconfirmed.
  Sample begin_call(VolumeId volume, TimePoint now);
  // Grants no lease while an invalidation that it listed a lease ago is unconfirmed, so that a
  // client whose kernel is stuck cannot delay every writer anew.
  pb::RenewLease::Reply renew_lease(const pb::RenewLease::Request& request, TimePoint now);

  // Mirrors the callback on a whole volume, so that calls need not lock that volume's shared entry.
  // Returns false after recall_callbacks.
  bool add_volume_callback(VolumeId volume, TimePoint now);
  // The last request for a callback below a root. Concurrent calls may mix up the two values.
  void record_use(VolumeId volume, TimePoint now) {
    used_volume_.store(volume, std::memory_order_relaxed);
    use_time_.store(now, std::memory_order_relaxed);
  }
  TimePoint get_use_time(VolumeId volume) const {
    return used_volume_ == volume ? use_time_.load() : TimePoint::min();
  }
  // The last inode that a caller without may_inspect_volume could change. It may be in any volume,
  // and the right may have ended, so it only tells AccessChecker::may_change which inode to check.
  void set_writable_inode(InodeId id) { writable_inode_.store(id, std::memory_order_relaxed); }
  InodeId get_writable_inode() const { return writable_inode_.load(std::memory_order_relaxed); }
  void mark_callback_required() { has_required_callback_ = true; }
  // Whether the client may have cached part of a read-write volume without a LeaseRecord.
  bool has_unrecorded_lease() const { return has_unrecorded_lease_; }
  // Call it once the invalidations of recall_callbacks are no longer outstanding.
  void finish_recall();

  // Mirror OpenFileTable::add_session, for the same reason.
  bool is_reporting_open_files(VolumeId volume) const;
  void mark_reporting_open_files(VolumeId volume);
  // Also without a valid lease, so that an idle client can answer.
  void send_query(const pb::QueryOpenFiles::Request& query) const;
  void send_recall(const pb::RecallLease::Request& recall) const;

  // Queues `invalidation`, sends it if `notifies` and the lease is valid, and returns its sequence.
  // If a wider invalidation has ended the callback since `grant_sequence`, returns that one's
  // sequence instead.
  uint64_t issue_invalidation(pb::Invalidation invalidation, uint64_t grant_sequence, TimePoint now,
                              bool notifies = true);
  // Counts the session's moves of directories that wait for their acknowledgement.
  void change_pending_move_count(int change) { pending_move_count_ += change; }
  // Whether the client may still use what invalidation `sequence` covers.
  bool is_outstanding(uint64_t sequence, TimePoint now) const;
  // Holds `barrier` while invalidation `sequence` is outstanding. Returns whether it is.
  bool hold_barrier(uint64_t sequence, const std::shared_ptr<Barrier>& barrier, TimePoint now);
  // Releases the barriers whose lease has run out. Returns whether any remain.
  bool expire_barriers(TimePoint now);

  // Ends every callback on a read-write volume, and accepts no more. Returns the sequence of the
  // last invalidation, or 0 if the session never had such a callback. A client that has required
  // a callback cannot stop caching, so its LeaseRecord passes to the next process instead.
  uint64_t recall_callbacks(TimePoint now);

  bool has_valid_lease(TimePoint now) const;
  // Also of a session that has ended, but TimePoint::min() after a surrender.
  TimePoint get_lease_expiry() const;
  // Whether an optional invalidation could push a client with a valid lease into overflow.
  bool is_congested(TimePoint now) const;

  // The client has stopped using its cache.
  void surrender_lease();
  // Ends the session if its lease expired at or before `time`. Returns whether it has ended.
  bool end_if_expired(TimePoint time);

 private:
  struct Unconfirmed {
    pb::Invalidation invalidation;
    TimePoint deadline;  // The expiry of the last lease that is valid without this invalidation.
    std::optional<TimePoint> first_listing_time = {};  // In a reply to RenewLease.
  };

  struct Waiter {
    uint64_t sequence;
    TimePoint deadline;
    std::shared_ptr<Barrier> barrier;
    bool awaits_completion = false;
  };

  struct VolumeCallback {
    bool is_registered = false;
    uint64_t break_sequence = 0;
  };

  // These require mutex_.
  pb::LeaseState make_lease_state(bool renews, TimePoint now);
  TimePoint get_deadline(uint64_t sequence) const;
  bool has_overflowed() const;
  void end_if_overflowed(TimePoint now);
  void mark_ended();
  void release_record();

  const SessionKey key_;
  const uint64_t epoch_;
  const Duration lease_duration_;
  LeaseRecordTable* const records_;
  std::atomic<bool> is_ended_ = false;
  std::atomic<bool> is_ended_by_overflow_ = false;
  std::atomic<bool> tracks_names_ = false;
  std::atomic<bool> has_unrecorded_lease_ = false;
  std::atomic<bool> has_required_callback_ = false;
  std::atomic<uint64_t> abandoned_sequence_ = 0;
  std::atomic<uint64_t> identity_digest_ = 0;
  std::atomic<int> pending_move_count_ = 0;
  std::atomic<InodeId> writable_inode_{};
  std::atomic<VolumeId> used_volume_ = VolumeId{};
  std::atomic<TimePoint> use_time_ = TimePoint::min();

  mutable std::mutex mutex_;
  Notifier notifier_;
  QuerySender query_sender_;
  RecallSender recall_sender_;
  bool is_recalled_ = false;
  bool is_caching_mutable_data_ = false;
  LeaseRecord* record_ = nullptr;
  TimePoint lease_expiry_;
  uint64_t issued_sequence_ = 0;
  uint64_t confirmed_sequence_ = 0;
  std::vector<Unconfirmed> unconfirmed_;  // Consecutive, from confirmed_sequence_ + 1.
  std::vector<Waiter> waiters_;
  uint64_t identity_sequence_ = 0;  // Of the last invalidation of everything.
  boost::container::flat_map<VolumeId, VolumeCallback> volume_callbacks_;
  boost::container::flat_set<VolumeId> reported_volumes_;
};

}  // namespace cellfs::fileserver
