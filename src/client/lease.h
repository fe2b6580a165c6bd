// The client's side of its lease with one server: rules 1, 2 and 4 of proto/file.proto. No I/O.
#pragma once

#include <set>

#include "base/clock.h"
#include "proto/file.pb.h"

namespace cellfs::client {

class Lease {
 public:
  enum class EpochOrder { kObsolete, kCurrent, kChanged };

  // Call it first for every message. After kChanged, every earlier callback has ended.
  EpochOrder observe_epoch(uint64_t epoch);
  void record_disconnect() { is_new_connection_ = true; }
  uint64_t get_epoch() const { return epoch_; }
  // Whether the lease is valid although the process that granted it may have ended.
  bool may_be_inherited(TimePoint now) const { return is_new_connection_ && now < expiry_; }

  // Extends the lease, unless the reply shows an invalidation that is not applied yet.
  void apply_grant(const pb::LeaseState& state, TimePoint send_time);
  // Ends the lease, and ignores grants to the calls sent so far.
  void surrender(TimePoint now);

  // True if `sequence` is the next one. The caller then applies it and calls finish_invalidation.
  bool start_invalidation(uint64_t sequence);
  // Confirms it, but reports it as incomplete until finish_invalidation.
  void defer_invalidation(uint64_t epoch, uint64_t sequence);
  void finish_invalidation(uint64_t epoch, uint64_t sequence);

  // Whether RenewLease has invalidations to confirm or to collect.
  bool needs_synchronization() const;
  pb::RenewLease::Request make_renewal() const;
  // The server has answered `request`.
  void record_renewal(const pb::RenewLease::Request& request);
  // Skips the invalidations that `reply` shows to be confirmed. A client that returns to an earlier
  // user also returns to that user's epoch, whose sequence does not restart.
  void skip_confirmed_invalidations(const pb::RenewLease::Reply& reply);

  TimePoint get_expiry() const { return expiry_; }
  bool is_half_expired(TimePoint now) const { return now >= expiry_ - duration_ / 2; }

 private:
  uint64_t get_applied_sequence() const;
  uint64_t get_completed_sequence() const;

  uint64_t epoch_ = 0;
  bool is_new_connection_ = true;
  TimePoint expiry_;
  Duration duration_{};
  TimePoint surrender_time_;
  // issued >= received >= applied >= confirmed.
  uint64_t issued_sequence_ = 0;
  uint64_t received_sequence_ = 0;
  uint64_t confirmed_sequence_ = 0;
  uint64_t reported_completed_sequence_ = 0;
  std::set<uint64_t> unfinished_sequences_;
  std::set<uint64_t> deferred_sequences_;
};

}  // namespace cellfs::client
