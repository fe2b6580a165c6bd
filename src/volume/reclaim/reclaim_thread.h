#pragma once

#include <functional>
#include <thread>

#include "store/store.h"
#include "volume/fifo_mutex.h"

namespace cellfs::volume {

// Runs the bounded steps of one kind of background work, one at a time. The work has the share of
// maintenance while space is plentiful and nobody waits for it, and is urgent otherwise.
// Thread-safe.
class ReclaimThread {
 public:
  // Returns whether another step should follow at once.
  using Step = std::function<Result<bool>()>;

  explicit ReclaimThread(store::Store& store) : store_(store) {}

  // `is_urgent` adds reasons for urgency.
  void start(std::string name, Step step, std::function<bool()> is_urgent = {});
  // Repeats `step` on the calling thread, between the steps of the background thread.
  Result<> run_steps(const Step& step);

 private:
  void update_account(const std::function<bool()>& is_urgent) const;

  store::Store& store_;
  FifoMutex step_mutex_;
  std::atomic<int> waiting_caller_count_ = 0;
  std::jthread thread_;
};

}  // namespace cellfs::volume
