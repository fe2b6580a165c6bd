// A client's side of the exclusive lease on one file. No I/O: time is an argument, and the owner
// performs the actions. See docs/internals/consistency.md.
//
//   absent -> acquiring -> held -> purging -> flushing -> releasing -> absent
//
// The phases concern pages. The *delegation* of the file's locks is granted with a lock, in the
// phase absent or held, and ends with the next release. Without pages, that needs no purge or
// flush.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <optional>
#include <set>

#include "base/clock.h"
#include "base/result.h"

namespace cellfs::client {

class ExclusiveLease {
 public:
  enum class Action : uint8_t {
    kAcquire,      // Drop the pages that predate the lease, and lock.
    kPurge,        // Queue the dirty pages as write-backs, and drop all pages.
    kFlushVolume,  // Have the writes that are queued now, to any file, acknowledged or refused.
    kFlushFile,    // Have those to this file stored or refused.
    kDowngrade,
    kRelease,  // If is_delegated, store the file's locks first.
  };

  // Lets a thread use the page for which it has waited. It affects only speed.
  static constexpr Duration kTimeSlice = 3ms;
  // The purge starts this long before the server may give the lease to another client.
  static constexpr Duration kExpiryLeadTime = 1s;
  // A delegation without pages is returned after this long without use, because other clients'
  // locks would wait for it if this one froze.
  static constexpr Duration kMaxIdleDuration = 2s;
  // No delegation is requested for this long after a recall, so that shared files do not thrash.
  static constexpr Duration kRecallBackoff = 5s;

  // Does nothing unless the lease is absent, so a user repeats it after each change.
  void request_acquisition();
  // A recall waits for the users that exist at the grant, so that each grant makes progress.
  uint64_t add_user();
  void remove_user(uint64_t user, TimePoint now);

  // Call it for each lock that goes to the server. If it returns true, the call must request the
  // delegation, and handle_delegation_reply must follow, also after a failure.
  bool request_delegation(TimePoint now);
  void handle_delegation_reply(bool is_granted, TimePoint now);
  void record_local_lock(TimePoint now) { last_use_time_ = now; }  // Or an unlock.

  void handle_recall(bool is_in_cycle);
  // Returns the lease without waiting for its users.
  void surrender();
  // `expiry` is that of the session's hold on its locks. Call it before the queries below.
  void advance_time(TimePoint now, TimePoint expiry);

  // Each action is returned once, and must be finished, also if it has failed.
  std::optional<Action> take_action(TimePoint now);
  void finish_action(Action action);
  // Replaces finish_action after a successful kAcquire. `data_version` is from the grant.
  void handle_grant(uint64_t data_version, TimePoint now);
  // When take_action can have a new result without another event.
  TimePoint get_wake_time(TimePoint expiry) const;

  bool is_absent() const { return phase_ == Phase::kAbsent; }
  // Whether the server's copy of this client's locks is out of date.
  bool is_delegated() const { return delegation_ == Delegation::kGranted; }
  // Otherwise a change of a lock waits until is_delegated is false, and goes to the server.
  bool grants_locks() const {
    return is_delegated() && !is_surrendered_ && phase_ != Phase::kReleasing;
  }
  // Whether the server may have a lease of this client, for pages or for locks.
  bool has_tenure() const { return !is_absent() || delegation_ != Delegation::kNone; }
  // Whether there are pages that no other client can make stale.
  bool covers_pages() const { return accepts_write_backs() && !is_surrendered_; }
  // Whether data of `data_version` may enter a page that programs can change.
  bool may_fill(uint64_t data_version) const;
  void record_fill(uint64_t start, uint64_t end);
  // Call it for each of this client's changes of the data.
  void record_change(uint64_t previous_data_version, uint64_t data_version);

  // Whether a write-back must wait for the earlier writes to other files that its page publishes.
  bool orders_write_backs() const { return !is_in_cycle_ && !is_surrendered_; }
  // Otherwise the write-back is late, and must acquire the lease again.
  bool accepts_write_backs() const { return phase_ == Phase::kHeld || phase_ == Phase::kPurging; }
  // Fails if another client has changed the file since the pages were filled.
  Result<> check_write_back(uint64_t start, uint64_t end) const;

 private:
  enum class Phase : uint8_t { kAbsent, kAcquiring, kHeld, kPurging, kFlushing, kReleasing };
  enum class Delegation : uint8_t { kNone, kRequested, kGranted };

  bool has_first_users() const { return !users_.empty() && *users_.begin() <= last_first_user_; }
  bool is_finished(Action action) const { return finished_actions_.contains(action); }
  std::optional<Action> start_action(Action action);
  std::optional<Action> take_flush_action(TimePoint now);
  std::optional<Action> start_release(TimePoint now);
  void end_tenure();

  Phase phase_ = Phase::kAbsent;
  // These last from the acquisition to the release.
  std::set<Action> started_actions_;
  std::set<Action> finished_actions_;
  bool is_recalled_ = false;
  bool is_in_cycle_ = false;
  bool is_surrendered_ = false;

  Delegation delegation_ = Delegation::kNone;
  TimePoint last_use_time_;
  // Empty before the first lock. A program that locks once would only pay for the release.
  std::optional<TimePoint> next_delegation_time_;

  std::set<uint64_t> users_;
  uint64_t last_user_ = 0;
  uint64_t last_first_user_ = 0;  // The last one that existed at the grant.
  TimePoint time_slice_end_;

  uint64_t granted_data_version_ = 0;
  // No other client has changed the file between the fills of these bytes and this version.
  boost::icl::interval_set<uint64_t> filled_ranges_;
  uint64_t own_data_version_ = 0;
};

}  // namespace cellfs::client
