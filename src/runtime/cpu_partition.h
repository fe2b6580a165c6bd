#pragma once

#include <sys/types.h>

#include <atomic>
#include <optional>
#include <vector>

#include "base/clock.h"

namespace cellfs {

// Divides the process's CPUs between pinned event loops and all other threads. A loop that shares
// its CPU waits up to a tick of the kernel for any other thread, and so do all of its calls. While
// the CPUs are divided, the other threads are confined to the last quarter, and the loops there
// should give up their connections. That costs capacity, so it lasts only while heavy users
// would get that capacity (journal/cpu-division.md).
class CpuPartition {
 public:
  // The CPUs that the loops have spent on each kind of user since the last update.
  struct Demand {
    double light_cpu_count = 0;
    double heavy_cpu_count = 0;
    double heavy_users_per_loop = 0;
  };

  static constexpr Duration kUpdateInterval = 200ms;

  explicit CpuPartition(size_t loop_count);

  // Whether that many loops are pinned. With fewer, the kernel finds each a CPU of its own.
  static bool applies_to(size_t loop_count);

  // Pins the calling thread, which is loop `index`.
  void pin_loop(size_t index);
  // Call it each kUpdateInterval, on a thread that is not one of the loops. Returns how many loops,
  // from the first, should have connections, if that has changed.
  std::optional<size_t> update_division(const Demand& demand);

 private:
  bool should_divide(const Demand& demand) const;
  void set_affinity_of_other_threads(size_t first_cpu_index) const;

  std::vector<std::atomic<pid_t>> loop_thread_ids_;
  size_t dedicated_loop_count_;
  bool is_divided_ = false;
};

}  // namespace cellfs
