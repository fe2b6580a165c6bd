// When a client acquires, uses and returns the lease on one volume. No I/O: time is an argument,
// and the owner performs the actions. See docs/internals/write-behind.md.
#pragma once

#include "client/exclusive_lease.h"

namespace cellfs::client {

class VolumeLease {
 public:
  enum class Action : uint8_t { kAcquire, kRenew, kRelease };

  // An unused lease would only delay the next client, most of all if this one goes to sleep.
  static constexpr Duration kIdleTimeout = 2s;
  static constexpr Duration kRenewalInterval = 2s;

  // For a while after a refusal, and after recalls that show the volume to be shared.
  bool is_backing_off(TimePoint now) const { return now < acquisition_time_; }
  bool may_acquire(TimePoint now) const { return state_.is_absent() && !is_backing_off(now); }
  void request_acquisition();
  void record_change(TimePoint now) { change_time_ = now; }
  void handle_recall(TimePoint now);
  // Accepts no more changes, and returns the lease once they are stored.
  void surrender() { state_.surrender(); }

  // The lease is released only while `has_backlog` is false.
  std::optional<Action> take_action(TimePoint now, bool has_backlog);
  // Each action ends with one of these. `expiry` is missing after a failure.
  void finish_acquisition(const Result<TimePoint>& expiry, TimePoint now);
  void finish_renewal(std::optional<TimePoint> expiry, TimePoint now);
  void finish_release() { state_.finish_action(ExclusiveLease::Action::kRelease); }
  // When take_action can have a new result without another event.
  TimePoint get_wake_time() const;

  bool is_absent() const { return state_.is_absent(); }
  bool is_acquiring() const { return is_acquiring_; }
  bool is_recalled() const { return is_recalled_; }
  bool accepts_changes(TimePoint now) const;
  // Until then, no other client reads or changes the volume. Once it has passed, it stays.
  TimePoint get_validity_end() const { return expiry_ - ExclusiveLease::kExpiryLeadTime; }

 private:
  void delay_acquisition(TimePoint now);

  ExclusiveLease state_;
  bool is_acquiring_ = false;
  bool is_flushing_ = false;
  bool is_renewing_ = false;
  bool is_recalled_ = false;
  TimePoint expiry_;
  TimePoint grant_time_;
  TimePoint change_time_;
  TimePoint renewal_time_ = TimePoint::max();
  TimePoint acquisition_time_;
  Duration backoff_{};  // For the next failed attempt.
};

}  // namespace cellfs::client
