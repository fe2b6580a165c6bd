#pragma once

#include <optional>

#include "runtime/event_loop.h"
#include "sched/fair_queue.h"
#include "sched/parameters.h"

namespace cellfs::rpc {

// One bounded period of work on a connection.
struct Turn {
  TimePoint start_time;
  // The connection has not earned the turn. It gets it to refuse calls that have waited too long.
  bool is_shedding = false;
};

// Divides one thread's time among connections, by the flows that they are charged to. A ready
// connection is not even read before its turn, because transport is most of a small call's cost.
// Used on its loop's thread.
class TurnScheduler {
 public:
  using Flow = sched::FairQueue::Flow;

  class Client : public sched::FairQueue::Entry {
   public:
    virtual ~Client() = default;
    // Must call `charge`, and `schedule` again if work remains.
    virtual void run_turn(const Turn& turn) = 0;
    // Sends short output.
    virtual void flush_output() = 0;
    bool is_flush_scheduled() const { return flush_hook_.is_linked(); }

   private:
    friend class TurnScheduler;
    using FlushHook = boost::intrusive::list_member_hook<
        boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

    FlushHook flush_hook_;
  };

  explicit TurnScheduler(EventLoop& loop) : loop_(loop) {}

  // Gives `client`, which is not queued, one turn: a fair one, or a shedding one at `expiry_time`.
  void schedule(Flow& flow, Client& client, TimePoint expiry_time);
  void cancel(Client& client) { queue_.remove(client); }
  // Must precede the end of the client's use on this thread.
  static void cancel_flush(Client& client) { client.flush_hook_.unlink(); }
  // The flush precedes the next poll and the next heavy turn.
  void schedule_flush(Client& client);

  void charge(Flow& flow, Duration cost) { queue_.charge(flow, cost.count()); }
  // Returns `cost` to the equal share of `flow`, but not to its minimum share.
  void refund_cost(Flow& flow, Duration cost) { queue_.charge_external_cost(flow, -cost.count()); }
  void mark_heavy(Flow& flow) { queue_.mark_heavy(flow); }
  // The CPU time that the current turn has used.
  Duration measure_turn(const Turn& turn) const;

  bool is_light(const Flow& flow) const { return queue_.is_light(flow); }
  size_t get_waiting_count() const { return queue_.get_entry_count(); }

  // For connections that carry control or maintenance calls, whoever their user is.
  Flow& get_control_flow() { return control_flow_; }
  Flow& get_maintenance_flow() { return maintenance_flow_; }

 private:
  using FlushList = boost::intrusive::list<
      Client, boost::intrusive::member_hook<Client, Client::FlushHook, &Client::flush_hook_>,
      boost::intrusive::constant_time_size<false>>;

  void schedule_slice();
  void run_slice();
  // Returns the time at which it ends.
  TimePoint run_turn(TimePoint now);
  void flush_clients();

  EventLoop& loop_;
  Flow control_flow_{sched::kControlShare};
  Flow maintenance_flow_{sched::kMaintenanceLoopShare};
  sched::FairQueue queue_{sched::kLoopBurst.count()};
  FlushList flushes_;
  bool is_slice_scheduled_ = false;
  Duration shedding_budget_{1};  // What remains of the duration of the last fair turn.
  Duration slice_start_cpu_time_{0};
  std::optional<TimePoint> idle_start_time_;
};

}  // namespace cellfs::rpc
