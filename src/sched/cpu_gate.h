#pragma once

#include "sched/fair_queue.h"
#include "sched/parameters.h"

namespace cellfs::sched {

// Divides one loop's future CPU time among the connections that lack credit for their calls. Only
// the demand that has passed it reaches the credit pool, so a busy loop holds back no other loop's
// connections. Not thread-safe.
class CpuGate {
 public:
  // Costs are in nanoseconds.
  FairQueue& get_queue() { return queue_; }
  FairQueue::Flow& get_maintenance_flow() { return maintenance_flow_; }

  // The backlog is the CPU time of the granted calls that wait for the loop.
  void add_backlog(Duration change) { backlog_ += change; }

  // Passes entries to `admit`, which returns the CPU time of the calls that it has admitted. Call
  // it after every change, and each kProbeInterval while the queue has entries.
  template <typename Admit>
  void admit_entries(TimePoint now, Admit admit) {
    while (queue_.has_next() && backlog_ < kLoopBurst && free_time_ < now + kLoopBurst) {
      FairQueue::Flow& flow = *queue_.peek_next().get_flow();
      const Duration cpu_time = admit(queue_.pop_next());
      queue_.charge(flow, cpu_time / 1ns);
      free_time_ = std::max(free_time_, now) + cpu_time;
    }
  }

 private:
  FairQueue::Flow maintenance_flow_{kMaintenanceLoopShare};
  FairQueue queue_{kLoopBurst / 1ns};
  Duration backlog_{0};
  // When an idle loop would have finished all admitted calls. The backlog shows them one round trip
  // late, and without this pacing every waiting connection would be admitted meanwhile.
  TimePoint free_time_;
};

}  // namespace cellfs::sched
