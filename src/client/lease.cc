#include "client/lease.h"

#include <algorithm>
#include <utility>

namespace cellfs::client {

Lease::EpochOrder Lease::observe_epoch(uint64_t epoch) {
  const bool is_new_connection = std::exchange(is_new_connection_, false);
  if (epoch == epoch_) return EpochOrder::kCurrent;
  if (epoch < epoch_ && !is_new_connection) return EpochOrder::kObsolete;
  const bool is_first = std::exchange(epoch_, epoch) == 0;
  expiry_ = {};
  issued_sequence_ = received_sequence_ = confirmed_sequence_ = reported_completed_sequence_ = 0;
  unfinished_sequences_.clear();
  deferred_sequences_.clear();
  return is_first ? EpochOrder::kCurrent : EpochOrder::kChanged;
}

void Lease::apply_grant(const pb::LeaseState& state, TimePoint send_time) {
  issued_sequence_ = std::max(issued_sequence_, state.invalidation_sequence());
  if (state.lease_ms() == 0 || state.invalidation_sequence() > get_applied_sequence() ||
      send_time <= surrender_time_) {
    return;
  }
  // 1% less, in case this clock runs slower than the server's.
  duration_ = state.lease_ms() * 990us;
  expiry_ = std::max(expiry_, send_time + duration_);
}

void Lease::surrender(TimePoint now) {
  expiry_ = {};
  surrender_time_ = now;
}

bool Lease::start_invalidation(uint64_t sequence) {
  issued_sequence_ = std::max(issued_sequence_, sequence);
  if (sequence != received_sequence_ + 1) return false;
  unfinished_sequences_.insert(++received_sequence_);
  return true;
}

void Lease::defer_invalidation(uint64_t epoch, uint64_t sequence) {
  if (epoch == epoch_) deferred_sequences_.insert(unfinished_sequences_.extract(sequence));
}

void Lease::finish_invalidation(uint64_t epoch, uint64_t sequence) {
  if (epoch != epoch_) return;
  unfinished_sequences_.erase(sequence);
  deferred_sequences_.erase(sequence);
}

uint64_t Lease::get_applied_sequence() const {
  return unfinished_sequences_.empty() ? received_sequence_ : *unfinished_sequences_.begin() - 1;
}

uint64_t Lease::get_completed_sequence() const {
  if (deferred_sequences_.empty()) return get_applied_sequence();
  return std::min(get_applied_sequence(), *deferred_sequences_.begin() - 1);
}

bool Lease::needs_synchronization() const {
  return issued_sequence_ > received_sequence_ || get_applied_sequence() > confirmed_sequence_ ||
         get_completed_sequence() > reported_completed_sequence_;
}

pb::RenewLease::Request Lease::make_renewal() const {
  pb::RenewLease::Request request;
  request.set_callback_epoch(epoch_);
  request.set_confirmed_sequence(get_applied_sequence());
  if (get_completed_sequence() < get_applied_sequence())
    request.set_completed_sequence(get_completed_sequence());
  return request;
}

void Lease::record_renewal(const pb::RenewLease::Request& request) {
  if (request.callback_epoch() != epoch_) return;
  confirmed_sequence_ = request.confirmed_sequence();
  reported_completed_sequence_ =
      request.has_completed_sequence() ? request.completed_sequence() : confirmed_sequence_;
}

void Lease::skip_confirmed_invalidations(const pb::RenewLease::Reply& reply) {
  // Without a lease, an empty list can also mean that the server has dropped invalidations.
  if (reply.invalidations().empty() && reply.lease().lease_ms() == 0) return;
  const uint64_t sequence = reply.invalidations().empty() ? reply.lease().invalidation_sequence()
                                                          : reply.invalidations(0).sequence() - 1;
  if (sequence > received_sequence_) received_sequence_ = confirmed_sequence_ = sequence;
}

}  // namespace cellfs::client
