#pragma once

#include <functional>
#include <list>

#include "base/clock.h"
#include "base/task.h"

namespace cellfs::location {

// Coroutines of one thread that wait for conditions. The owner calls notify after each change that
// can satisfy one, and expire_waiters periodically.
class ConditionQueue {
 public:
  // Returns whether `condition` holds.
  Task<bool> wait_until(std::function<bool()> condition, TimePoint deadline) {
    if (condition()) co_return true;
    const Completion<> wakeup;
    waiters_.push_back({&condition, deadline, wakeup});
    co_await wakeup;
    co_return condition();
  }

  void notify() { resume_waiters(/*checks_conditions=*/true); }
  void expire_waiters() { resume_waiters(/*checks_conditions=*/false); }

  size_t get_waiter_count() const { return waiters_.size(); }

 private:
  struct Waiter {
    const std::function<bool()>* condition;
    TimePoint deadline;
    Completion<> wakeup;
  };

  void resume_waiters(bool checks_conditions) {
    const TimePoint now = Clock::now();
    std::vector<Completion<>> wakeups;
    std::erase_if(waiters_, [&](const Waiter& waiter) {
      if (now < waiter.deadline && !(checks_conditions && (*waiter.condition)())) return false;
      wakeups.push_back(waiter.wakeup);
      return true;
    });
    for (const Completion<>& wakeup : wakeups) wakeup.set_value();
  }

  std::list<Waiter> waiters_;
};

}  // namespace cellfs::location
