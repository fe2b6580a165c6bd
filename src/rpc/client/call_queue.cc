#include "rpc/client/call_queue.h"

#include <span>

namespace cellfs::rpc {
namespace {

constexpr size_t kMaxQueuedCallCount = 1024;

}  // namespace

size_t CallQueue::get_queue_index(const FrameHeader& header) {
  if (header.needs_credit == 0) return 0;
  return header.payload_size <= kMaxFragmentBytes ? 1 : 2;
}

bool CallQueue::is_full() const {
  return queues_[0].calls.size() + queues_[1].calls.size() + queues_[2].calls.size() >=
         kMaxQueuedCallCount;
}

bool CallQueue::can_send(const FrameHeader& header, const FrameQueue& output) const {
  if (header.needs_credit == 0) return true;
  if (!balance_.has_call_credit()) return false;
  const int64_t size = header.get_credit_bytes();
  const int64_t available_size = balance_.get_available_bytes();
  if (size == 0 || size <= available_size || (available_size > 0 && is_grant_fresh_)) return true;
  // A medium request takes the credit that a large one has begun to receive.
  return header.payload_size <= kMaxFragmentBytes && output.has_large_payload() &&
         !output.has_medium_payload();
}

void CallQueue::record_send(const FrameHeader& header) {
  if (header.needs_credit != 0) balance_.record_call(header.get_credit_bytes());
}

void CallQueue::count_call(const QueuedCall& queued, int change) {
  size_ += change;
  if (queued.header.needs_credit == 0) return;
  backlog_ = backlog_ + sched::Credits{change, change * queued.header.get_credit_bytes()};
}

void CallQueue::push(QueuedCall queued) {
  count_call(queued, 1);
  Queue& queue = queues_[get_queue_index(queued.header)];
  (queued.is_reservation() ? queue.reservations : queue.calls).push_back(std::move(queued));
}

std::optional<QueuedCall> CallQueue::pop_sendable(const FrameQueue& output) {
  for (Queue& queue : queues_) {
    std::list<QueuedCall>& calls = queue.reservations.empty() ? queue.calls : queue.reservations;
    if (calls.empty() || !can_send(calls.front().header, output)) continue;
    QueuedCall queued = std::move(calls.front());
    calls.pop_front();
    count_call(queued, -1);
    return queued;
  }
  return std::nullopt;
}

std::list<QueuedCall> CallQueue::pop_withheld(TimePoint time) {
  std::list<QueuedCall> withheld;
  if (!is_server_busy_) return withheld;
  std::list<QueuedCall>& priority_calls = queues_[0].calls;
  for (auto queued = priority_calls.begin(); queued != priority_calls.end();) {
    const auto current = queued++;
    if (!current->is_client_lease_call || current->queue_time > time) continue;
    count_call(*current, -1);
    withheld.splice(withheld.end(), priority_calls, current);
  }
  for (Queue& queue : std::span(queues_).subspan(1)) {
    while (!queue.calls.empty() && queue.calls.front().queue_time <= time) {
      count_call(queue.calls.front(), -1);
      withheld.splice(withheld.end(), queue.calls, queue.calls.begin());
    }
  }
  return withheld;
}

std::list<QueuedCall> CallQueue::pop_expired(TimePoint now, TimePoint& next_deadline) {
  std::list<QueuedCall> expired;
  for (Queue& queue : queues_) {
    for (std::list<QueuedCall>* calls : {&queue.reservations, &queue.calls}) {
      for (auto queued = calls->begin(); queued != calls->end();) {
        if (queued->call.get_server_deadline() > now) {
          next_deadline = std::min(next_deadline, queued++->call.get_server_deadline());
          continue;
        }
        count_call(*queued, -1);
        expired.splice(expired.end(), *calls, queued++);
      }
    }
  }
  return expired;
}

std::list<QueuedCall> CallQueue::pop_all(bool keeps_reservations) {
  std::list<QueuedCall> calls;
  for (Queue& queue : queues_) {
    if (!keeps_reservations) calls.splice(calls.end(), queue.reservations);
    calls.splice(calls.end(), queue.calls);
  }
  for (const QueuedCall& queued : calls) count_call(queued, -1);
  return calls;
}

TimePoint CallQueue::get_oldest_queue_time() const {
  TimePoint time = TimePoint::max();
  if (!is_server_busy_) return time;
  const auto lease_call = std::ranges::find_if(queues_[0].calls, &QueuedCall::is_client_lease_call);
  if (lease_call != queues_[0].calls.end()) time = lease_call->queue_time;
  for (const Queue& queue : std::span(queues_).subspan(1)) {
    if (!queue.calls.empty()) time = std::min(time, queue.calls.front().queue_time);
  }
  return time;
}

}  // namespace cellfs::rpc
