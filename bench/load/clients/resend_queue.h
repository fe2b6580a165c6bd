#pragma once

#include <deque>

#include "runtime/event_loop.h"

namespace cellfs::load {

// Spreads a storm's resends over iterations of the loop, without ever letting it idle. Resending
// 100,000 refused calls in one iteration would leave the next replies unread for that long, and
// their measured time would be the generator's instead of the server's. Used on the loop's thread.
class ResendQueue {
 public:
  explicit ResendQueue(EventLoop& loop) : loop_(loop) {}

  Completion<> wait_for_turn() {
    if (waiters_.empty()) schedule_batch();
    return waiters_.emplace_back();
  }

  bool is_empty() const { return waiters_.empty(); }

 private:
  static constexpr Duration kBatchDuration = 500us;

  void schedule_batch() {
    loop_.defer([this] {
      const TimePoint end_time = Clock::now() + kBatchDuration;
      while (!waiters_.empty() && Clock::now() < end_time) {
        waiters_.front().set_value();
        waiters_.pop_front();
      }
      if (!waiters_.empty()) schedule_batch();
    });
  }

  EventLoop& loop_;
  std::deque<Completion<>> waiters_;
};

}  // namespace cellfs::load
