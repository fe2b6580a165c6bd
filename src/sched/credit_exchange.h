#pragma once

#include <optional>

#include "sched/cpu_gate.h"
#include "sched/credit_ledger.h"
#include "sched/credit_pool.h"

namespace cellfs::sched {

// Takes one connection's demand from its ledger through the loop's CpuGate to the pool, and turns
// the grants into the client's limit. After `exchange_credits`, all demand is covered by that
// limit, queued in the gate, or known to the pool. Used on the connection's loop.
class CreditExchange : public CreditPool::Member, private FairQueue::Entry {
 public:
  class Connection {
   public:
    // Passes `report` to the pool, and the resulting grants to the ledger.
    virtual void submit_report(const CreditReport& report) = 0;
    virtual bool has_output() = 0;
    // Must lead to a later call of exchange_credits.
    virtual void schedule_flush() = 0;

   protected:
    ~Connection() = default;
  };

  // `connection` must outlive it, and `gate` its use. `leave_gate` must precede its removal from
  // the pool and its destruction.
  CreditExchange(Connection& connection, CpuGate& gate) : connection_(connection), gate_(&gate) {}

  // `user_flow` is shared by the user's connections on this loop. Must precede the first frame.
  void join_gate(CpuGate::UserFlow& user_flow) { user_flow_ = &user_flow; }
  // The same after `leave_gate`, for a connection that has migrated to the loop of `gate`.
  void join_gate(CpuGate& gate, CpuGate::UserFlow& user_flow) {
    gate_ = &gate;
    join_gate(user_flow);
  }
  void leave_gate();

  // Granted calls count as the gate's backlog while their connection waits for a turn.
  void set_awaiting_turn(bool is_awaiting);
  // Whether the user has used more than a share of the CPUs while others wait for them.
  bool is_over_cpu_share() const { return user_flow_ && gate_->is_over_share(*user_flow_); }
  void record_cpu_time(Duration time);
  // The input of the turn that begins has reached the kernel at `arrival_time`, and the loop has
  // seen it at `poll_time`.
  void record_turn(TimePoint arrival_time, TimePoint poll_time, bool is_user_light, TimePoint now);
  Duration get_input_wait() const { return input_wait_; }  // Since that `poll_time`.

  // Call it before each send. Returns the limit that the client must be told, if any.
  std::optional<Credits> exchange_credits(TimePoint now);
  // Lets connections pass `gate`, and flushes those other than `caller`. Call it each
  // kProbeInterval while the gate's queue has entries.
  static void admit_connections(CpuGate& gate, TimePoint now,
                                const CreditExchange* caller = nullptr);

  bool is_in_gate() const { return is_queued(); }
  // Whether the client exceeds its limit while the server has no spare capacity.
  bool must_disconnect() const;

  CreditLedger& get_ledger() { return ledger_; }
  Connection& get_connection() const { return connection_; }

 private:
  Credits get_speculative_credit() const;
  void request_admission(const Credits& allowance);
  void pass_gate(const CpuGate::Admission& admission, TimePoint now);

  Connection& connection_;
  CpuGate* gate_;
  CpuGate::UserFlow* user_flow_ = nullptr;
  Duration cpu_backlog_{0};  // As added to that of the gate.
  Duration input_wait_{0};
  bool is_admission_light_ = true;  // The last one.
  bool lacks_cpu_ = false;
  CreditLedger ledger_;
};

}  // namespace cellfs::sched
