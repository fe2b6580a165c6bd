#include "client/exclusive_lease.h"

#include <algorithm>

namespace cellfs::client {
namespace {

using Interval = boost::icl::interval<uint64_t>;

}  // namespace

void ExclusiveLease::request_acquisition() {
  if (is_absent()) phase_ = Phase::kAcquiring;
}

uint64_t ExclusiveLease::add_user() { return *users_.insert(users_.end(), ++last_user_); }

void ExclusiveLease::remove_user(uint64_t user, TimePoint now) {
  users_.erase(user);
  if (user <= last_first_user_) time_slice_end_ = now + kTimeSlice;
}

bool ExclusiveLease::request_delegation(TimePoint now) {
  if (!next_delegation_time_) {
    next_delegation_time_ = now;
    return false;
  }
  if (now < *next_delegation_time_ || delegation_ != Delegation::kNone || is_recalled_ ||
      is_surrendered_ || (phase_ != Phase::kAbsent && phase_ != Phase::kHeld)) {
    return false;
  }
  delegation_ = Delegation::kRequested;
  return true;
}

void ExclusiveLease::handle_delegation_reply(bool is_granted, TimePoint now) {
  delegation_ = is_granted ? Delegation::kGranted : Delegation::kNone;
  last_use_time_ = now;
  if (!has_tenure()) end_tenure();
}

// A recall can overtake the grant, or belong to an earlier one. The server repeats a current one.
void ExclusiveLease::handle_recall(bool is_in_cycle) {
  is_recalled_ |= has_tenure();
  is_in_cycle_ |= is_in_cycle && !is_absent() && phase_ != Phase::kAcquiring;
}

void ExclusiveLease::surrender() { is_surrendered_ |= has_tenure(); }

void ExclusiveLease::advance_time(TimePoint now, TimePoint expiry) {
  if ((accepts_write_backs() || is_delegated()) && now + kExpiryLeadTime >= expiry) surrender();
  if (is_absent() && is_delegated() && now >= last_use_time_ + kMaxIdleDuration) surrender();
}

std::optional<ExclusiveLease::Action> ExclusiveLease::start_action(Action action) {
  return started_actions_.insert(action).second ? std::optional(action) : std::nullopt;
}

std::optional<ExclusiveLease::Action> ExclusiveLease::take_action(TimePoint now) {
  switch (phase_) {
    case Phase::kAbsent:
      return is_delegated() && (is_recalled_ || is_surrendered_) ? start_release(now)
                                                                 : std::nullopt;
    case Phase::kAcquiring:
      return start_action(Action::kAcquire);
    case Phase::kHeld:
      if (!is_surrendered_ && (!is_recalled_ || has_first_users() || now < time_slice_end_))
        return std::nullopt;
      phase_ = Phase::kPurging;
      return start_action(Action::kPurge);
    case Phase::kFlushing:
      return take_flush_action(now);
    default:
      return std::nullopt;
  }
}

// Programs publish their writes to other files through a mapping, as SQLite does, so the next
// holder must see those. They may wait for the lease of a client whose writes wait for this one.
// The downgrade depends on this file alone, and admits that client's writes, but no next holder.
std::optional<ExclusiveLease::Action> ExclusiveLease::take_flush_action(TimePoint now) {
  if (const auto action = start_action(Action::kFlushVolume)) return action;
  if (is_finished(Action::kFlushVolume)) {
    // The release would end a delegation whose grant is on its way.
    if (started_actions_ != finished_actions_ || delegation_ == Delegation::kRequested)
      return std::nullopt;
    return start_release(now);
  }
  if (!is_in_cycle_) return std::nullopt;
  return start_action(is_finished(Action::kFlushFile) ? Action::kDowngrade : Action::kFlushFile);
}

std::optional<ExclusiveLease::Action> ExclusiveLease::start_release(TimePoint now) {
  if (is_recalled_) next_delegation_time_ = now + kRecallBackoff;
  phase_ = Phase::kReleasing;
  return start_action(Action::kRelease);
}

void ExclusiveLease::finish_action(Action action) {
  finished_actions_.insert(action);
  if (action == Action::kRelease) delegation_ = Delegation::kNone;
  if (action == Action::kPurge) phase_ = Phase::kFlushing;
  if (action == Action::kAcquire || action == Action::kRelease) end_tenure();
}

void ExclusiveLease::end_tenure() {
  phase_ = Phase::kAbsent;
  started_actions_.clear();
  finished_actions_.clear();
  // A delegation outlasts a failed acquisition.
  if (!has_tenure()) is_recalled_ = is_in_cycle_ = is_surrendered_ = false;
}

void ExclusiveLease::handle_grant(uint64_t data_version, TimePoint now) {
  finished_actions_.insert(Action::kAcquire);
  phase_ = Phase::kHeld;
  last_first_user_ = last_user_;
  time_slice_end_ = now;
  granted_data_version_ = data_version;
  if (data_version <= own_data_version_) return;
  own_data_version_ = data_version;
  filled_ranges_.clear();
}

TimePoint ExclusiveLease::get_wake_time(TimePoint expiry) const {
  if (is_absent() && is_delegated())
    return std::min(expiry - kExpiryLeadTime, last_use_time_ + kMaxIdleDuration);
  if (!covers_pages()) return TimePoint::max();
  const bool awaits_time_slice = phase_ == Phase::kHeld && is_recalled_ && !has_first_users();
  return std::min(expiry - kExpiryLeadTime, awaits_time_slice ? time_slice_end_ : TimePoint::max());
}

bool ExclusiveLease::may_fill(uint64_t data_version) const {
  return phase_ == Phase::kHeld && !is_surrendered_ && data_version >= granted_data_version_;
}

void ExclusiveLease::record_fill(uint64_t start, uint64_t end) {
  filled_ranges_.add(Interval::right_open(start, end));
}

void ExclusiveLease::record_change(uint64_t previous_data_version, uint64_t data_version) {
  if (previous_data_version == own_data_version_) own_data_version_ = data_version;
}

// The kernel fills no page again while its write-back is outstanding.
Result<> ExclusiveLease::check_write_back(uint64_t start, uint64_t end) const {
  if (boost::icl::contains(filled_ranges_, Interval::right_open(start, end))) return {};
  return make_error(ErrorCode::kConflict,
                    "another client has changed the file since the mapped bytes at offset {} were "
                    "read",
                    start);
}

}  // namespace cellfs::client
