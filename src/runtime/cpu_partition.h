#pragma once

#include <atomic>
#include <vector>

#include "runtime/event_loop.h"

namespace cellfs {

// Divides the process's CPUs between pinned event loops, which have the first ones, and all other
// threads. A loop that shares its CPU waits up to a tick of the kernel for any other thread, and so
// do all of its calls (journal/loop-stalls.md). While the loops are the bottleneck, the other
// threads are therefore confined to the remaining CPUs. Otherwise they may use all.
class CpuPartition {
 public:
  // `timer_loop` must not be one of the `loop_count` loops.
  CpuPartition(EventLoop& timer_loop, size_t loop_count);

  // Whether that many loops are pinned. With fewer, the kernel finds each a CPU of its own.
  static bool applies_to(size_t loop_count);

  // Pins the calling thread, which is loop `index`.
  void pin_loop(size_t index);
  // The timer calls it with the fraction of their CPUs that the loops have used.
  void update_confinement(double utilization);

 private:
  void sample_utilization();
  void set_affinity_of_other_threads(size_t first_cpu_index) const;

  struct Loop {
    std::atomic<pid_t> thread_id = 0;  // Set after `cpu_clock`.
    clockid_t cpu_clock = 0;
  };

  std::vector<Loop> loops_;
  Timer timer_;
  TimePoint sample_time_ = Clock::now();
  Duration sampled_cpu_time_{0};
  bool is_confined_ = false;
};

}  // namespace cellfs
