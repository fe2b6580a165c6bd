#pragma once

#include <optional>

#include "rpc/event_loop.h"
#include "rpc/fair_queue.h"

namespace cellfs::rpc {

// One bounded period of work on a connection.
struct Turn {
  TimePoint start_time;
  // The connection has not earned the turn. It gets it to refuse calls, or to send replies, that
  // have waited too long.
  bool is_shedding = false;
};

// Divides one thread's time among connections, by the flows that they are charged to. A ready
// connection is not even read before its turn, because transport is most of a small call's cost.
// Used on its loop's thread.
class TurnScheduler {
 public:
  class Client : public FairQueue::Entry {
   public:
    virtual ~Client() = default;
    // Must call `charge`, and `schedule` again if work remains.
    virtual void run_turn(const Turn& turn) = 0;
  };

  explicit TurnScheduler(EventLoop& loop);

  // Thousands of light users precede every flow with a fixed share, even if they fill the thread.
  // `flow` still gets a quarter of it, unless their calls are close to being shed.
  void set_handshake_flow(FairQueue::Flow& flow) { handshake_flow_ = &flow; }

  // Gives `client` one turn: a fair one, or a shedding one at `expiry_time`. A client that is
  // already queued keeps its position, unless `expiry_time` is earlier than before.
  void schedule(FairQueue::Flow& flow, Client& client, TimePoint expiry_time);
  // Gives `client` the next shedding turn, or the next fair turn of `flow`.
  void schedule_first(FairQueue::Flow& flow, Client& client, TimePoint now) {
    schedule(flow, client, std::min(queue_.get_next_expiry_time(), now) - 1ns);
  }
  void cancel(Client& client) { queue_.remove(client); }
  // A suspended flow gets only shedding turns.
  void set_suspended(FairQueue::Flow& flow, bool is_suspended);

  void charge(FairQueue::Flow& flow, Duration cost);
  // The CPU time that the current turn has used.
  Duration measure_turn(const Turn& turn) const;

  bool is_light(const FairQueue::Flow& flow) const { return queue_.is_light(flow); }
  bool is_dominant(const FairQueue::Flow& flow) const { return queue_.is_dominant(flow); }
  size_t get_waiting_count() const { return queue_.get_entry_count(); }

  // For connections that carry consensus or maintenance calls, whoever their user is.
  FairQueue::Flow& get_consensus_flow() { return consensus_flow_; }
  FairQueue::Flow& get_maintenance_flow() { return maintenance_flow_; }
  // For closing connections, which can be as sudden and numerous as handshakes.
  FairQueue::Flow& get_closing_flow() { return closing_flow_; }
  // For discarding calls that were refused before they were read.
  FairQueue::Flow& get_discard_flow() { return discard_flow_; }

 private:
  void schedule_slice();
  void run_slice();
  FairQueue::Entry& pop_fair_entry(TimePoint now);
  bool is_saturated(TimePoint now);
  double get_shedding_urgency(TimePoint now) const;
  bool may_shed(TimePoint now) const;
  void update_shedding_allowance(const Turn& turn, TimePoint now);
  Duration get_slice_duration(TimePoint now) const;

  EventLoop& loop_;
  FairQueue::Flow consensus_flow_;
  FairQueue::Flow maintenance_flow_;
  FairQueue::Flow closing_flow_;
  FairQueue::Flow discard_flow_;
  FairQueue queue_;
  Timer expiry_timer_{loop_};
  bool is_slice_scheduled_ = false;
  Duration slice_start_cpu_time_{0};
  std::optional<TimePoint> idle_start_time_;
  // Fair turns add their time and shedding turns subtract theirs.
  Duration shedding_allowance_{0};
  FairQueue::Flow* handshake_flow_ = nullptr;
  // Positive while handshakes have had less than their quarter.
  Duration handshake_allowance_{0};
};

}  // namespace cellfs::rpc
