#include "sched/disk_scheduler.h"

#include <algorithm>
#include <utility>

namespace cellfs::sched {
namespace {

// Requests that the device never sees still take turns.
constexpr int64_t kMinCostBytes = 512;

}  // namespace

bool DiskScheduler::submit_request(Request& request, TimePoint expiry_time, TimePoint now) {
  Queue& queue = get_queue(request.demand_.direction);
  const Duration elapsed =
      std::min(now - std::exchange(queue.update_time, now), kDiskPacingDuration);
  if (queue.requests.is_empty())
    queue.requests.record_idle_capacity(kLightDiskBytesPerSecond * to_seconds(elapsed));

  request.account_ = &get_account(queue, request.demand_.account);
  if (request.demand_.mirror != 0) request.mirror_ = &mirrors_[request.demand_.mirror];
  if (!can_start_as_light(queue, request)) {
    const bool is_first = !queue.requests.has_next();
    queue.requests.push(request.account_->flow, request, expiry_time);
    if (!is_first || get_next_start_time(queue, now) > now) {
      if (has_other_light_user(request.demand_.account, now)) queue.rate.record_backlog(now);
      return false;
    }
    queue.requests.pop_next();
  }
  start_request(queue, request, now);
  return true;
}

void DiskScheduler::finish_request(Request& request, int64_t byte_count, TimePoint now) {
  if (!request.is_transferred_) finish_transfer(request, byte_count, now);
  Queue& queue = get_queue(request.demand_.direction);
  add_to_account_and_mirror(queue, request, -1);
  if (request.mirror_ == nullptr || request.is_light_) return;
  Mirror& mirror = *request.mirror_;
  const int64_t cost = get_window_cost(queue, request);
  mirror.window.record_confirmation(cost, now - request.start_time_,
                                    mirror.heavy.byte_count + cost);
  // Not for each request, because hundreds of accounts may wait.
  if (4 * mirror.heavy.byte_count > 3 * mirror.window.get_size()) return;
  for (Account* account : mirror.suspended_accounts) {
    account->awaited_mirror = nullptr;
    queue.requests.set_suspended(account->flow, false);
  }
  mirror.suspended_accounts.clear();
}

void DiskScheduler::finish_transfer(Request& request, int64_t byte_count, TimePoint now) {
  request.is_transferred_ = true;
  Queue& queue = get_queue(request.demand_.direction);
  const bool is_device_read = request.demand_.direction == DiskDirection::kRead && byte_count > 0;
  const int64_t cost = byte_count + (is_device_read ? kDiskReadCostBytes : 0);
  Account& account = *request.account_;
  add_to_disk(queue, request, -1);
  queue.requests.charge(account.flow, std::max(cost, kMinCostBytes));
  if (request.demand_.byte_count > 0) queue.progress_time = now;
  if (request.demand_.byte_count > 0) {
    const double ratio = std::min(static_cast<double>(cost) / request.demand_.byte_count, 1.0);
    account.cost_ratio += (ratio - account.cost_ratio) / 8;
  }
  if (request.is_paced_) {
    add_paced_cost(queue, cost - request.estimated_cost_, now);
    queue.rate.record_paced_cost(cost, now);
  }
  if (request.demand_.direction == DiskDirection::kWrite) queue.rate.record_throughput(cost, now);
  if (is_device_read) queue.rate.record_latency(request.start_time_, cost, now);
}

void DiskScheduler::charge_transfer(const DiskDemand& transfer, TimePoint now) {
  Queue& queue = get_queue(transfer.direction);
  FairQueue::Flow& flow = get_account(queue, transfer.account).flow;
  queue.requests.charge(flow, transfer.byte_count);
  if (queue.requests.is_light(flow) || !has_other_light_user(transfer.account, now)) return;
  add_paced_cost(queue, transfer.byte_count, now);
  queue.rate.record_paced_cost(transfer.byte_count, now);
}

DiskScheduler::Request* DiskScheduler::start_next(TimePoint now) {
  for (Queue& queue : queues_) {
    if (get_next_start_time(queue, now) > now) continue;
    auto& request = static_cast<Request&>(queue.requests.pop_next());
    start_request(queue, request, now);
    return &request;
  }
  return nullptr;
}

DiskScheduler::Request* DiskScheduler::pop_expired(TimePoint now) {
  for (Queue& queue : queues_) {
    if (auto* request = static_cast<Request*>(queue.requests.pop_expired(now))) {
      cancel_request(*request);
      return request;
    }
  }
  return nullptr;
}

void DiskScheduler::cancel_request(Request& request) {
  FairQueue& requests = get_queue(request.demand_.direction).requests;
  requests.remove(request);
  requests.set_suspended(request.account_->flow, false);  // Its next one may have another mirror.
}

TimePoint DiskScheduler::get_wakeup_time(TimePoint now) {
  TimePoint time = TimePoint::max();
  for (Queue& queue : queues_)
    time = std::min({time, queue.requests.get_next_expiry_time(), get_next_start_time(queue, now)});
  return time;
}

DiskScheduler::Account& DiskScheduler::get_account(Queue& queue, DiskAccountId id) {
  std::unique_ptr<Account>& account = queue.accounts[id];
  if (!account) account = std::make_unique<Account>(id < 0 ? kBackgroundDiskShare : 0);
  return *account;
}

bool DiskScheduler::can_start_as_light(const Queue& queue, const Request& request) {
  const Account& account = *request.account_;
  return request.demand_.account >= 0 && !request.demand_.is_heavy &&
         queue.requests.is_light(account.flow) &&
         account.flow.get_entry_count() == (request.is_queued() ? 1 : 0) &&
         account.in_flight.request_count < kMaxLightUserRequestCount &&
         account.in_flight.byte_count < kDiskBurstBytes && queue.has_room(queue.light) &&
         (request.mirror_ == nullptr || queue.has_room(request.mirror_->light));
}

int64_t DiskScheduler::get_window_cost(const Queue& queue, const Request& request) {
  return std::max(request.estimated_cost_, queue.min_window_bytes);
}

void DiskScheduler::add_to_disk(Queue& queue, const Request& request, int count) {
  (request.is_light_ ? queue.light : queue.heavy)
      .add_requests(count, get_window_cost(queue, request));
}

void DiskScheduler::add_to_account_and_mirror(Queue& queue, const Request& request, int count) {
  const int64_t cost = get_window_cost(queue, request);
  request.account_->in_flight.add_requests(count, cost);
  if (Mirror* mirror = request.mirror_)
    (request.is_light_ ? mirror->light : mirror->heavy).add_requests(count, cost);
}

void DiskScheduler::suspend_for_full_mirrors(Queue& queue) {
  while (queue.requests.has_next()) {
    const auto& request = static_cast<const Request&>(queue.requests.peek_next());
    Mirror* mirror = request.mirror_;
    if (mirror == nullptr || mirror->has_heavy_room() || can_start_as_light(queue, request)) return;
    if (std::exchange(request.account_->awaited_mirror, mirror) != mirror)
      mirror->suspended_accounts.push_back(request.account_);
    queue.requests.set_suspended(request.account_->flow, true);
  }
}

void DiskScheduler::add_paced_cost(Queue& queue, int64_t cost, TimePoint now) {
  const auto duration =
      std::chrono::duration_cast<Duration>(1s * (cost / queue.rate.get_bytes_per_second()));
  // One large transfer must not make every waiting call expire.
  queue.next_paced_time =
      std::min(std::max(queue.next_paced_time, now - kDiskWindowDuration) + duration,
               now + kQueueTimeout - kDiskWindowDuration);
}

bool DiskScheduler::has_other_light_user(DiskAccountId account, TimePoint now) const {
  return std::ranges::any_of(light_users_, [&](const LightUser& user) {
    return user.account != account && now < user.expiry_time;
  });
}

void DiskScheduler::record_user(const Request& request, TimePoint now) {
  const DiskAccountId account = request.demand_.account;
  if (request.is_light_) {
    if (light_users_[0].account != account && now < light_users_[0].expiry_time)
      light_users_[1] = light_users_[0];
    light_users_[0] = {account, now + kDiskPacingDuration};
    return;
  }
  for (LightUser& user : light_users_) {
    if (user.account == account) user = {};  // Every heavy user starts as a light one.
  }
}

TimePoint DiskScheduler::get_next_start_time(Queue& queue, TimePoint now) const {
  suspend_for_full_mirrors(queue);
  if (!queue.requests.has_next()) return TimePoint::max();
  const auto& request = static_cast<const Request&>(queue.requests.peek_next());
  if (can_start_as_light(queue, request)) return now;
  const bool is_paced = has_other_light_user(request.demand_.account, now);
  const double window_bytes =
      is_paced ? queue.rate.get_bytes_per_second() * to_seconds(kDiskWindowDuration)
               : kMaxDiskWindowBytes;
  if (!queue.has_room(queue.heavy, window_bytes)) return TimePoint::max();
  return is_paced ? queue.next_paced_time : now;
}

void DiskScheduler::start_request(Queue& queue, Request& request, TimePoint now) {
  const DiskDemand& demand = request.demand_;
  request.is_light_ = can_start_as_light(queue, request);
  request.is_paced_ = !request.is_light_ && has_other_light_user(demand.account, now);
  request.estimated_cost_ =
      request.is_light_ ? demand.byte_count : demand.byte_count * request.account_->cost_ratio;
  request.start_time_ = now;
  // Flows with savings take turns. Otherwise the first would start all of its waiting requests.
  queue.requests.charge(request.account_->flow, 0);
  if (queue.is_idle()) queue.progress_time = now;
  add_to_disk(queue, request, 1);
  add_to_account_and_mirror(queue, request, 1);
  if (request.is_paced_) add_paced_cost(queue, request.estimated_cost_, now);
  record_user(request, now);
}

}  // namespace cellfs::sched
