#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/clock.h"

namespace cellfs {

// A thread for I/O that can hang, in FIFO order. Thread-safe. The destructor does not wait, so work
// must own what it uses. Callers bound what they submit.
class DetachedWorker {
 public:
  explicit DetachedWorker(const std::string& thread_name);
  DetachedWorker(const DetachedWorker&) = delete;
  DetachedWorker& operator=(const DetachedWorker&) = delete;
  ~DetachedWorker();

  void post(std::move_only_function<void()> work);
  // Waits until the work posted so far has finished, or until get_delay() reaches `max_delay`. So
  // one stall costs each caller at most `max_delay`, however often it calls.
  void wait_for_work(Duration max_delay);
  // The age of the oldest unfinished work, or 0.
  Duration get_delay() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace cellfs
