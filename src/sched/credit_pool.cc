#include "sched/credit_pool.h"

#include <utility>

namespace cellfs::sched {
namespace {

// Over all connections: as much as the speculative calls can carry without credit for bytes.
constexpr int64_t kServerSpeculativeBytes = kServerSpeculativeCallCount * kKiB;

// Other threads read these flags for every call, so an unchanged value is not written.
void update_flag(std::atomic<bool>& flag, bool value) {
  if (flag != value) flag = value;
}

}  // namespace

Credits CreditPool::Member::get_allowance() const {
  if (awaits_replies_ || user_->is_over_share || pool_->is_congested_) return {};
  const int64_t max_call_count =
      std::max(pool_->is_link_slow_ ? 0 : kServerSpeculativeCallCount / pool_->member_count_,
               kMinSpeculativeCallCount);
  return {std::clamp<int64_t>(kMaxGrantCallCount / user_->member_count, 1, max_call_count),
          std::min(kLinkBurstBytes / 2 / user_->member_count,
                   kServerSpeculativeBytes / pool_->member_count_)};
}

void CreditPool::add_member(Member& member, PrincipalId user_id, const std::string& address) {
  User& user = users_[user_id];
  Route& route = user.routes[address];
  if (route.member_count++ == 0) {
    route.user = user_id;
    route.address = address;
    route.user_queue.route = route.maintenance_queue.route = &route;
    route.user_queue.user = &user;
    route.maintenance_queue.user = &maintenance_;
  }
  ++member_count_;
  member.pool_ = this;
  member.route_ = &route;
  assign_user(member, &user, {});
}

void CreditPool::remove_member(Member& member, TimePoint now) {
  assign_user(member, nullptr, now);
  --member_count_;
  waiting_output_bytes_ -= member.output_bytes_ - member.granted_.output_bytes;
  Route& route = *std::exchange(member.route_, nullptr);
  if (--route.member_count > 0) return;
  const auto user = users_.find(route.user);
  user->second.routes.erase(std::string(route.address));
  if (user->second.routes.empty()) users_.erase(user);
}

CreditPool::WaitQueue& CreditPool::get_wait_queue(const Member& member) {
  Route& route = *member.route_;
  return member.user_ == route.user_queue.user ? route.user_queue : route.maintenance_queue;
}

void CreditPool::assign_user(Member& member, User* user, TimePoint now) {
  if (member.user_ == user) return;
  if (member.user_ != nullptr) {
    member.unlink();
    update_wait_queue(get_wait_queue(member), now);
    --member.user_->member_count;
  }
  member.user_ = user;
  if (user != nullptr) ++user->member_count;
}

bool CreditPool::has_transfer(const Member& member) {
  return member.output_bytes_ > member.granted_.output_bytes ||
         member.announced_bytes_ > member.granted_.input.byte_count;
}

void CreditPool::update_member(Member& member, TimePoint now) {
  WaitQueue& wait_queue = get_wait_queue(member);
  if (!has_transfer(member) && !member.demand_.exceeds(member.granted_.input)) {
    member.unlink();
  } else if (!member.is_linked()) {
    (has_transfer(member) ? wait_queue.transfers : wait_queue.callers).push_back(member);
  }
  update_wait_queue(wait_queue, now);
}

void CreditPool::update_wait_queue(WaitQueue& wait_queue, TimePoint now) {
  const bool has_transfers = !wait_queue.transfers.empty();
  const bool is_waiting = has_transfers || !wait_queue.callers.empty();
  const bool is_eligible = is_waiting && wait_queue.route->window.is_open(now);
  if (is_eligible || !is_waiting) {
    wait_queue.blocked_hook.unlink();
  } else if (!wait_queue.blocked_hook.is_linked()) {
    blocked_queues_.push_back(wait_queue);
  }
  set_transferring(wait_queue, is_eligible && has_transfers);
  if (!is_eligible) return queue_.remove(wait_queue);
  if (!wait_queue.is_queued()) queue_.push(wait_queue.user->flow, wait_queue);
  if (has_transfers) FairQueue::move_to_front(wait_queue);
}

void CreditPool::set_transferring(WaitQueue& wait_queue, bool is_transferring) {
  if (wait_queue.transfer_hook.is_linked() == is_transferring) return;
  if (is_transferring) {
    transfer_queues_.push_back(wait_queue);
    if (wait_queue.user->transfer_queue_count++ == 0) ++transferring_user_count_;
  } else {
    wait_queue.transfer_hook.unlink();
    if (--wait_queue.user->transfer_queue_count == 0) --transferring_user_count_;
  }
}

bool CreditPool::must_await_replies(const Member& member) const {
  return transferring_user_count_ > kMaxTransferringUserCount &&
         waiting_output_bytes_ > kMaxWaitingOutputBytes && member.user_ != &maintenance_ &&
         (member.mean_reply_bytes_ > kReportedCostBytes || !queue_.is_light(member.user_->flow));
}

// A lone stream keeps its speculative credit, so that its next calls overlap its replies. Its
// transfer then never ends, and would starve the user's other connections.
bool CreditPool::is_contended(const Member& member) const {
  const WaitQueue& wait_queue = get_wait_queue(member);
  const auto is_other = [&](const Member& waiter) { return &waiter != &member; };
  return queue_.get_entry_count() > (wait_queue.is_queued() ? 1 : 0) ||
         std::ranges::any_of(wait_queue.transfers, is_other) ||
         std::ranges::any_of(wait_queue.callers, is_other);
}

void CreditPool::update_sole_user(Route& route, TimePoint now) {
  const bool has_sole_user = sole_user_.has_sole_user(now);
  link_window_.set_sole_user(has_sole_user);
  route.window.set_sole_user(has_sole_user);
}

void CreditPool::apply_confirmation(Route& route, const Confirmation& confirmation, TimePoint now) {
  const auto& [probe, sample] = confirmation;
  // When this many users wait, a short delay is worth less than the last part of the capacity.
  link_window_.set_high_delay_target(get_waiting_user_count() > kLightFlowCount);
  link_window_.record_confirmation(probe.link_position, sample, now);
  light_window_.record_confirmation(probe.light_position, sample, now);
  // A route that also yielded to the link's delay would take the division away from the fair queue.
  DelaySample route_sample = sample;
  route_sample.delay -= std::min(sample.delay, link_window_.get_delay());
  route.window.record_confirmation(probe.route_position, route_sample, now);
  route.unanswered_probe_time = TimePoint::max();
  // A round's mean would come too late, since the rounds grow as fast as the queue.
  if (sample.send_time == link_window_.get_confirmed_send_time())
    update_flag(is_congested_, link_window_.is_congested(sample));
  update_flag(is_link_slow_, link_window_.get_capacity().is_under_min_window());
  update_wait_queue(route.user_queue, now);
  update_wait_queue(route.maintenance_queue, now);
}

std::optional<Grant> CreditPool::apply_report(Member& member, const CreditReport& report,
                                              TimePoint now) {
  Route& route = *member.route_;
  assign_user(member, report.is_maintenance ? &maintenance_ : route.user_queue.user, now);
  User& user = *member.user_;
  update_sole_user(route, now);
  for (const Confirmation& confirmation : report.confirmations)
    apply_confirmation(route, confirmation, now);
  queue_.charge(user.flow, report.cost);
  update_flag(user.is_over_share, is_contended(member) && !queue_.is_light(user.flow));

  const bool had_transfer = has_transfer(member);
  member.granted_.input = get_maximum(member.granted_.input, report.used);
  member.demand_ = report.demand;
  member.announced_bytes_ = report.announced_bytes;
  waiting_output_bytes_ += report.output_bytes - member.output_bytes_;
  member.output_bytes_ = report.output_bytes;
  member.mean_reply_bytes_ = report.mean_reply_bytes;
  if (has_transfer(member) != had_transfer) member.unlink();
  update_member(member, now);

  member.awaits_replies_ = must_await_replies(member);
  std::optional<Grant> grant;
  while (can_bypass_queue(member, now)) {
    const std::optional<Probe> earlier_probe = grant ? grant->probe : std::nullopt;
    grant = issue_grant(member, light_window_, now);
    if (!grant->probe) grant->probe = earlier_probe;
  }
  member.was_delayed_ = member.is_linked() && !link_window_.is_open(now);

  // The probes of grants may all have gone to slow clients, and speculative calls need no grants.
  const bool is_active = grant || member.is_linked() || report.confirmations.empty();
  const bool is_probe_due = is_active && now >= link_window_.get_sample_time() + kProbeInterval &&
                            now >= next_extra_probe_time_;
  if (is_probe_due || link_window_.is_stalled(now) || route.window.is_stalled(now)) {
    next_extra_probe_time_ = now + kProbeInterval / kGrantsPerWindow;
    grant = {member.granted_.input, member.granted_.output_bytes, start_probe(route, now)};
  }
  return grant;
}

bool CreditPool::can_bypass_queue(const Member& member, TimePoint now) const {
  if (!member.is_linked() || !get_wait_queue(member).is_queued()) return false;
  if (member.user_ == &maintenance_) return false;  // It is light after every pause.
  const bool can_begin_calls = !is_congested_ && !must_await_replies(member);
  // Heavy users are light when they start. Large transfers therefore leave room for small ones.
  const int64_t size =
      member.output_bytes_ - member.granted_.output_bytes +
      std::max<int64_t>(member.demand_.byte_count - member.granted_.input.byte_count, 0);
  return (has_transfer(member) || can_begin_calls) && queue_.is_light(member.user_->flow) &&
         light_window_.get_free_size(now) > kGrantsPerWindow * size;
}

std::optional<CreditPool::MemberGrant> CreditPool::take_grant(TimePoint now) {
  if (now >= next_unblock_time_) {
    next_unblock_time_ = now + kProbeInterval;
    for (auto wait_queue = blocked_queues_.begin(); wait_queue != blocked_queues_.end();)
      update_wait_queue(*wait_queue++, now);
  }
  if (!queue_.has_next() || !link_window_.is_open(now)) return std::nullopt;
  const auto& next = static_cast<WaitQueue&>(queue_.peek_next());
  WaitQueue& wait_queue = next.transfers.empty() && must_await_replies(next.callers.front())
                              ? transfer_queues_.front()
                              : static_cast<WaitQueue&>(queue_.pop_next());
  Member& member =
      wait_queue.transfers.empty() ? wait_queue.callers.front() : wait_queue.transfers.front();
  return MemberGrant{&member, issue_grant(member, link_window_, now)};
}

Grant CreditPool::issue_grant(Member& member, LinkWindow& window, TimePoint now) {
  Route& route = *member.route_;
  Grant& granted = member.granted_;
  const int64_t max_size =
      std::min({std::clamp(window.get_size() / kGrantsPerWindow, kMinGrantBytes, kMaxGrantBytes),
                window.get_size() / 2, route.window.get_size() * 3 / 4});
  int64_t size = 0;
  const auto grant_bytes = [&](int64_t& limit, int64_t demand) {
    const int64_t byte_count = std::clamp<int64_t>(demand - limit, 0, max_size - size);
    limit += byte_count;
    size += byte_count;
  };

  int64_t expected_size = 0;  // Of the replies, which are charged when they exist.
  const bool begins_calls = !has_transfer(member);
  if (begins_calls) {
    grant_bytes(granted.input.byte_count, member.demand_.byte_count);
    const int64_t max_call_count =
        std::max<int64_t>(max_size / (kCallCostBytes + member.mean_reply_bytes_), 1);
    const int64_t call_count = std::clamp<int64_t>(
        member.demand_.call_count - granted.input.call_count, 0, max_call_count);
    granted.input.call_count += call_count;
    size += kTransferCostBytes;
    expected_size = std::min(call_count * (kCallCostBytes + member.mean_reply_bytes_), max_size);
  } else {
    // Uploads first: their calls have had no response yet.
    grant_bytes(granted.input.byte_count, member.announced_bytes_);
    const int64_t upload_size = size;
    grant_bytes(granted.output_bytes, member.output_bytes_);
    waiting_output_bytes_ -= size - upload_size;
  }
  queue_.charge(member.user_->flow, size);
  // While others answer, the bytes for a silent route wait in its sockets, not on the link.
  if (route.unanswered_probe_time > link_window_.get_confirmed_send_time() - kCongestionDelay)
    window.record_issue(size + expected_size, now);
  route.window.record_issue(size + expected_size, now);
  // Callers take turns. A transfer does not, since sharing would only make all of them late.
  if (begins_calls || !has_transfer(member)) member.unlink();
  update_member(member, now);

  Grant grant = granted;
  if (begins_calls || window.needs_probe(now) || route.window.needs_probe(now))
    grant.probe = start_probe(route, now);
  return grant;
}

Probe CreditPool::start_probe(Route& route, TimePoint now) {
  route.unanswered_probe_time = std::min(route.unanswered_probe_time, now);
  return {now, link_window_.start_probe(), light_window_.start_probe(), route.window.start_probe(),
          sole_user_.has_sole_user(now) && route.window.is_nearly_empty(now) &&
              link_window_.is_nearly_empty(now)};
}

}  // namespace cellfs::sched
