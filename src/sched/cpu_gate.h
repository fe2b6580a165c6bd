#pragma once

#include <optional>

#include "sched/fair_queue.h"
#include "sched/parameters.h"

namespace cellfs::sched {

// Divides one loop's future CPU time among the connections that lack credit for their calls. Only
// the demand that has passed it reaches the credit pool, so a busy loop holds back no other loop's
// connections. A light user waits only for other light users. The rest get a share of the loop that
// shrinks while light calls are late. Not thread-safe.
class CpuGate {
 public:
  // One user on this loop.
  struct UserFlow : FairQueue::Flow {
    Duration charged_time{0};  // Of the user's total in `record_usage`.
  };

  struct Admission {
    FairQueue::Entry& entry;
    FairQueue::Flow& flow;
    bool is_light;
  };

  // Costs are in nanoseconds.
  FairQueue& get_queue() { return queue_; }
  FairQueue::Flow& get_maintenance_flow() { return maintenance_flow_; }

  // Whether users compete for the loop. Only then does CPU time count against their shares.
  bool is_contended() const { return queue_.has_next(); }
  bool is_over_share(const UserFlow& flow) const {
    return is_contended() && !queue_.is_light(flow);
  }
  // `total_time` is what the user has used on all contended loops. So neither more connections nor
  // speculative calls gain a user anything.
  void record_usage(UserFlow& flow, Duration total_time);

  // The backlog is the CPU time of the granted calls that wait for the loop.
  void add_backlog(Duration change, bool is_light);
  // `wait` is from the arrival of a light user's input until its turn.
  void record_light_wait(Duration wait, TimePoint now);

  // Removes the next entry that may pass. Call it after every change, and each kProbeInterval while
  // the queue has entries. `charge_admission` must follow.
  std::optional<Admission> pop_admission(TimePoint now);
  // `cpu_time` is an estimate, which `record_usage` deducts.
  void charge_admission(const Admission& admission, Duration cpu_time, TimePoint now);

 private:
  struct Budget {
    bool is_open(TimePoint now) const {
      return backlog < kLoopBurst && free_time < now + kLoopBurst;
    }

    Duration backlog{0};
    // When an idle loop would have finished all admitted calls. The backlog shows them one round
    // trip late, and without this pacing every waiting connection would be admitted meanwhile.
    TimePoint free_time;
  };

  void update_heavy_share(TimePoint now);

  FairQueue::Flow maintenance_flow_{kMaintenanceLoopShare};
  // Hundreds of heavy users who begin together are all light until they have spent their savings.
  FairQueue queue_{kLoopBurst / 1ns, FairQueue::Order::kUsage};
  Budget light_;
  Budget total_;
  double heavy_share_ = 1;

  // Since the last update of heavy_share_.
  TimePoint sample_start_time_;
  Duration heavy_cpu_time_{0};
  int light_count_ = 0;
  int late_count_ = 0;
};

}  // namespace cellfs::sched
