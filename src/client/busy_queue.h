// Holding calls back while their server refuses calls.
#pragma once

#include <list>

#include "client/retry_policy.h"
#include "client/waiter.h"

namespace cellfs::client {

// After a busy reply, calls wait here in order. Each answered call releases one, and the retry
// budget one more, so about a tenth of what is sent is refused however many calls wait, and the
// rate grows exponentially once the overload ends. A few calls also leave after each retry delay.
// Nothing counts the calls in flight, so those that the server parks block no others.
class BusyQueue {
 public:
  explicit BusyQueue(rpc::EventLoop& loop) : loop_(loop), timer_(loop) {}

  // False if the call must await wait_for_turn.
  bool try_pass(TimePoint now);
  // False at the deadline or cancellation. A retry precedes the calls that were never sent.
  Task<bool> wait_for_turn(const CallOptions& options, bool is_retry);
  // A call that got its turn but does not go to this server passes it on, before it suspends.
  void yield_turn() { ++permit_count_; }

  void record_refusal(TimePoint now, Duration retry_delay);
  // Any other end of an attempt. Resumes waiting calls inline.
  void record_answer();

 private:
  void release_calls();
  void start_timer();

  rpc::EventLoop& loop_;
  rpc::Timer timer_;
  std::list<std::shared_ptr<Waiter>> waiters_;
  TimePoint retry_time_;
  AttemptBudget budget_;
  size_t permit_count_ = 0;
};

}  // namespace cellfs::client
