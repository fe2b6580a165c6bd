#pragma once

#include <map>
#include <random>

#include "base/clock.h"
#include "base/task.h"

namespace cellfs::mount::simulation {

// Runs coroutines in virtual time.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : generator_(seed) {}

  // Each call returns a later time, as a real clock does.
  TimePoint get_time() { return now_ += 1ns; }
  uint64_t draw_below(uint64_t limit) { return generator_() % limit; }

  Task<> sleep_up_to(Duration limit) {
    const Completion<> done;
    timers_.emplace(now_ + Duration(draw_below(limit.count())), done);
    co_await done;
  }

  // A message or a context switch: usually short, and sometimes long enough to be overtaken.
  Task<> delay() { return sleep_up_to(draw_below(8) == 0 ? 40ms : 2ms); }

  void spawn(Task<> task) {
    ++task_count_;
    spawn_task(std::move(task), [this] { --task_count_; });
  }

  // False if tasks remain at `deadline`.
  bool run_tasks(TimePoint deadline) {
    while (!timers_.empty() && now_ < deadline) {
      const auto timer = timers_.extract(timers_.begin());
      now_ = std::max(now_, timer.key());
      timer.mapped().set_value();
    }
    return task_count_ == 0;
  }

  Task<> acquire_lock(bool& is_locked) {
    while (is_locked) co_await delay();
    is_locked = true;
  }

 private:
  std::mt19937_64 generator_;
  TimePoint now_{1h};
  std::multimap<TimePoint, Completion<>> timers_;
  size_t task_count_ = 0;
};

}  // namespace cellfs::mount::simulation
