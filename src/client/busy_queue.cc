#include "client/busy_queue.h"

namespace cellfs::client {
namespace {

constexpr size_t kCallsPerRetryDelay = 2;
constexpr Duration kMinRetryDelay = 20ms;

}  // namespace

bool BusyQueue::try_pass(TimePoint now) {
  if (!waiters_.empty()) return false;
  if (now >= retry_time_) return true;
  if (permit_count_ == 0) return false;
  --permit_count_;
  return true;
}

Task<bool> BusyQueue::wait_for_turn(const CallOptions& options, bool is_retry) {
  const auto waiter = std::make_shared<Waiter>(loop_, options.cancellation);
  const auto position = waiters_.insert(is_retry ? waiters_.begin() : waiters_.end(), waiter);
  start_timer();
  co_await waiter->wait_until(options.deadline);
  waiters_.erase(position);
  co_return Clock::now() < options.deadline && !is_cancelled(options);
}

void BusyQueue::record_refusal(TimePoint now, Duration retry_delay) {
  retry_time_ = now + retry_delay;
  permit_count_ = 0;
}

void BusyQueue::record_answer() {
  budget_.record_success();
  permit_count_ += !waiters_.empty() && budget_.try_spend() ? 2 : 1;
  release_calls();
}

void BusyQueue::release_calls() {
  while (permit_count_ > 0 && !waiters_.empty()) {
    --permit_count_;
    std::shared_ptr(waiters_.front())->wake();
  }
}

void BusyQueue::start_timer() {
  if (waiters_.empty() || timer_.get_expiry_time() != TimePoint::max()) return;
  timer_.start_at(std::max(retry_time_, Clock::now() + kMinRetryDelay), [this] {
    permit_count_ = kCallsPerRetryDelay;
    release_calls();
    start_timer();
  });
}

}  // namespace cellfs::client
