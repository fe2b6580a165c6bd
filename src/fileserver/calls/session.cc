#include "fileserver/calls/session.h"

#include <algorithm>

namespace cellfs::fileserver {
namespace {

// The client is told a lease that is shorter by this fraction, in case its clock runs slower.
constexpr int kClockDriftDivisor = 500;

template <typename T, typename Predicate>
std::vector<T> extract_if(std::vector<T>& elements, Predicate predicate) {
  std::vector<T> extracted;
  for (T& element : std::exchange(elements, {})) {
    (predicate(element) ? extracted : elements).push_back(std::move(element));
  }
  return extracted;
}

}  // namespace

Session::Session(SessionKey key, uint64_t epoch, Duration lease_duration, TimePoint now,
                 LeaseRecordTable* records)
    : key_(key),
      epoch_(epoch),
      lease_duration_(lease_duration),
      records_(records),
      lease_expiry_(now) {}

void Session::set_notifier(Notifier notifier) {
  const std::scoped_lock lock(mutex_);
  notifier_ = std::move(notifier);
}

void Session::set_query_sender(QuerySender sender) {
  const std::scoped_lock lock(mutex_);
  query_sender_ = std::move(sender);
}

void Session::set_recall_sender(RecallSender sender) {
  const std::scoped_lock lock(mutex_);
  recall_sender_ = std::move(sender);
}

void Session::update_options(bool tracks_names, uint64_t abandoned_sequence) {
  if (tracks_names && !tracks_names_) tracks_names_ = true;
  if (abandoned_sequence <= abandoned_sequence_) return;
  const std::scoped_lock lock(mutex_);
  abandoned_sequence_ = std::max<uint64_t>(abandoned_sequence_, abandoned_sequence);
}

void Session::update_identity(uint64_t digest, TimePoint now) {
  const uint64_t previous_digest = identity_digest_.exchange(digest);
  if (previous_digest != 0 && previous_digest != digest) issue_invalidation({}, 0, now);
}

Session::Sample Session::begin_call(VolumeId volume, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const auto callback = volume_callbacks_.find(volume);
  end_if_overflowed(now);
  return {
      .lease = make_lease_state(confirmed_sequence_ == issued_sequence_, now),
      .accepts_callbacks = !is_recalled_ && issued_sequence_ - confirmed_sequence_ <= kBacklogCount,
      .has_volume_callback = callback != volume_callbacks_.end() && callback->second.is_registered};
}

pb::RenewLease::Reply Session::renew_lease(const pb::RenewLease::Request& request, TimePoint now) {
  std::vector<Waiter> released;  // Destroyed after the lock.
  const std::scoped_lock lock(mutex_);
  end_if_overflowed(now);
  const uint64_t sequence = request.confirmed_sequence();
  if (request.callback_epoch() == epoch_ && sequence > confirmed_sequence_ &&
      sequence - confirmed_sequence_ <= unconfirmed_.size()) {
    unconfirmed_.erase(unconfirmed_.begin(),
                       unconfirmed_.begin() + (sequence - confirmed_sequence_));
    confirmed_sequence_ = sequence;
  }
  if (request.callback_epoch() == epoch_ && sequence == confirmed_sequence_) {
    const uint64_t completed_sequence = request.has_completed_sequence()
                                            ? std::min(request.completed_sequence(), sequence)
                                            : sequence;
    released = extract_if(waiters_, [&](const Waiter& waiter) {
      return waiter.sequence <= (waiter.awaits_completion ? completed_sequence : sequence);
    });
  }
  pb::RenewLease::Reply reply;
  bool is_overdue = false;
  for (Unconfirmed& entry : unconfirmed_) {
    *reply.add_invalidations() = entry.invalidation;
    if (!entry.first_listing_time) entry.first_listing_time = now;
    is_overdue |= *entry.first_listing_time + lease_duration_ <= now;
  }
  *reply.mutable_lease() = make_lease_state(!has_overflowed() && !is_overdue, now);
  return reply;
}

bool Session::add_volume_callback(VolumeId volume, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (is_recalled_) return false;
  volume_callbacks_[volume].is_registered = true;
  if (!std::exchange(is_caching_mutable_data_, true) && !is_ended_) {
    if (records_ != nullptr)
      record_ = records_->allocate_record({key_.session, key_.user, epoch_}, now);
    has_unrecorded_lease_ = record_ == nullptr;
  }
  if (record_ != nullptr) {
    record_->add_volume(volume);
    record_->set_expiry(lease_expiry_);
  }
  return true;
}

void Session::finish_recall() {
  const std::scoped_lock lock(mutex_);
  if (is_recalled_) release_record();
}

bool Session::is_reporting_open_files(VolumeId volume) const {
  const std::scoped_lock lock(mutex_);
  return reported_volumes_.contains(volume);
}

void Session::mark_reporting_open_files(VolumeId volume) {
  const std::scoped_lock lock(mutex_);
  reported_volumes_.insert(volume);
}

void Session::send_query(const pb::QueryOpenFiles::Request& query) const {
  const std::scoped_lock lock(mutex_);
  if (query_sender_) query_sender_(query);
}

void Session::send_recall(const pb::RecallLease::Request& recall) const {
  const std::scoped_lock lock(mutex_);
  if (recall_sender_) recall_sender_(recall);
}

uint64_t Session::issue_invalidation(pb::Invalidation invalidation, uint64_t grant_sequence,
                                     TimePoint now, bool notifies) {
  const std::scoped_lock lock(mutex_);
  if (invalidation.volume_id() == 0) {
    identity_sequence_ = issued_sequence_ + 1;
  } else if (invalidation.kind() == pb::VIEW_KIND_READ_WRITE) {
    VolumeCallback& callback = volume_callbacks_[VolumeId{invalidation.volume_id()}];
    const uint64_t wider_sequence = std::max(identity_sequence_, callback.break_sequence);
    if (invalidation.inode() == 0) {
      callback = {.break_sequence = issued_sequence_ + 1};
    } else if (wider_sequence > grant_sequence) {
      return wider_sequence;
    }
  }
  const bool is_dropped =
      is_ended_ || has_overflowed() || unconfirmed_.size() == kMaxUnconfirmedCount;
  invalidation.set_sequence(++issued_sequence_);
  if (invalidation.allows_deferral() && !invalidation.moves_no_directory())
    invalidation.set_precedes_own_moves(pending_move_count_ == 0);
  if (is_dropped) {
    end_if_overflowed(now);
    return issued_sequence_;
  }
  if (notifies && now < lease_expiry_ && notifier_) {
    pb::Invalidate::Request notification;
    notification.set_callback_epoch(epoch_);
    *notification.add_invalidations() = invalidation;
    notifier_(notification);
  }
  unconfirmed_.push_back({std::move(invalidation), lease_expiry_});
  return issued_sequence_;
}

bool Session::is_outstanding(uint64_t sequence, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return now < get_deadline(sequence);
}

bool Session::hold_barrier(uint64_t sequence, const std::shared_ptr<Barrier>& barrier,
                           TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const TimePoint deadline = get_deadline(sequence);
  if (now >= deadline) return false;
  waiters_.push_back({sequence, deadline, barrier});
  if (const auto& completion_barrier = barrier->get_completion_barrier())
    waiters_.push_back({sequence, deadline, completion_barrier, /*awaits_completion=*/true});
  return true;
}

bool Session::expire_barriers(TimePoint now) {
  std::vector<Waiter> released;  // Destroyed after the lock.
  const std::scoped_lock lock(mutex_);
  released = extract_if(waiters_, [&](const Waiter& waiter) { return waiter.deadline <= now; });
  for (const Waiter& waiter : released) waiter.barrier->mark_expired();
  return !waiters_.empty();
}

uint64_t Session::recall_callbacks(TimePoint now) {
  std::unique_lock lock(mutex_);
  if (has_required_callback_ && record_ != nullptr) return 0;
  is_recalled_ = true;
  uint64_t sequence = is_caching_mutable_data_ ? issued_sequence_ : 0;
  const auto callbacks = volume_callbacks_;
  lock.unlock();
  for (const auto& [volume, callback] : callbacks) {
    if (!callback.is_registered) continue;
    pb::Invalidation invalidation;
    invalidation.set_volume_id(std::to_underlying(volume));
    sequence = issue_invalidation(std::move(invalidation), 0, now);
  }
  return sequence;
}

bool Session::has_valid_lease(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return !is_ended_ && now < lease_expiry_;
}

TimePoint Session::get_lease_expiry() const {
  const std::scoped_lock lock(mutex_);
  return lease_expiry_;
}

bool Session::is_congested(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return now < lease_expiry_ && unconfirmed_.size() >= kBacklogCount;
}

void Session::surrender_lease() {
  std::vector<Waiter> released;  // Destroyed after the lock.
  const std::scoped_lock lock(mutex_);
  released.swap(waiters_);
  lease_expiry_ = TimePoint::min();
  mark_ended();
}

bool Session::end_if_expired(TimePoint time) {
  const std::scoped_lock lock(mutex_);
  if (lease_expiry_ <= time) mark_ended();
  return is_ended_;
}

pb::LeaseState Session::make_lease_state(bool renews, TimePoint now) {
  pb::LeaseState state;
  state.set_callback_epoch(epoch_);
  state.set_invalidation_sequence(issued_sequence_);
  if (renews && !is_ended_) {
    lease_expiry_ = std::max(lease_expiry_, now + lease_duration_);
    if (record_ != nullptr) record_->set_expiry(lease_expiry_);
    state.set_lease_ms(to_milliseconds(lease_duration_ - lease_duration_ / kClockDriftDivisor));
  }
  return state;
}

TimePoint Session::get_deadline(uint64_t sequence) const {
  if (is_ended_ || sequence <= confirmed_sequence_) return TimePoint::min();
  const size_t index = sequence - confirmed_sequence_ - 1;
  return index < unconfirmed_.size() ? unconfirmed_[index].deadline : lease_expiry_;
}

bool Session::has_overflowed() const {
  return issued_sequence_ - confirmed_sequence_ > unconfirmed_.size();
}

void Session::end_if_overflowed(TimePoint now) {
  if (is_ended_ || !has_overflowed() || now < lease_expiry_) return;
  is_ended_by_overflow_ = true;
  mark_ended();
}

void Session::mark_ended() {
  is_ended_ = true;
  notifier_ = nullptr;
  unconfirmed_ = std::vector<Unconfirmed>();
  release_record();
}

void Session::release_record() {
  if (record_ != nullptr) records_->release_record(*std::exchange(record_, nullptr));
}

}  // namespace cellfs::fileserver
