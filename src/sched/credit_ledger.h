#pragma once

#include <utility>

#include "sched/base_round_trip.h"
#include "sched/credits.h"

namespace cellfs::sched {

// The server's account of one connection's credit. It collects what the pool must know, so that
// most calls of a light user never reach the pool. Not thread-safe.
class CreditLedger {
 public:
  // A call that needs credit has begun. `byte_count` is 0 if it is small.
  void record_call(int64_t byte_count);
  void record_request_bytes(int64_t byte_count) { report_.used.byte_count += byte_count; }
  void record_reply(int64_t byte_count);  // 0 if it is small.
  // Makes a call with a reply of `byte_count` give way to those that only this server can answer.
  void record_yielding_call(int64_t byte_count) {
    report_.cost +=
        (kReplicatedCostFactor - 1) * (byte_count + kCallCostBytes + kTransferCostBytes);
  }
  void record_demand(const Credits& demand);
  void record_send() { report_.cost += kTransferCostBytes; }
  void record_cpu_time(Duration time);
  void set_maintenance(bool is_maintenance) { report_.is_maintenance = is_maintenance; }
  // The probes that `apply_grant` has asked for leave at `now`. Their wait for the loop until then
  // is no delay of the link.
  void record_probe_departure(TimePoint now);
  // The oldest probe has returned at `arrival_time`. False if there is none.
  bool record_probe_return(TimePoint arrival_time, Duration min_round_trip);
  // Whether a call has begun, or bytes have been granted, since the last time.
  bool take_activity() { return std::exchange(is_active_, false); }

  // Admission stays at most `call_count` ahead of the calls that have arrived.
  void set_call_window(int64_t call_count) {
    call_window_ = std::clamp<int64_t>(call_count, 1, kMaxGrantCallCount);
  }
  int64_t get_call_window() const { return call_window_; }
  // Whether the client waits for more than `allowance`, and that demand has yet to pass the
  // CpuGate.
  bool needs_admission(const Credits& allowance) const;
  // Lets the next calls ask the pool for credit. Returns their expected CPU time.
  Duration admit_calls();
  // The expected CPU time of the granted calls that have not begun.
  Duration get_cpu_backlog() const;

  // Empty if the pool need not know anything yet.
  std::optional<CreditReport> take_report();
  // Returns whether the connection must send a probe. Grants may arrive in any order.
  bool apply_grant(const Grant& grant);
  // Returns the limit that the client must be told, if any. Unless the client waits for it, a new
  // limit is sent only with other output (`has_output`). The same holds for a change of `is_busy`.
  std::optional<Credits> update_limit(const Credits& allowance, bool has_output);

  // Goes with the limit: whether the server refuses the calls that the limit does not cover.
  bool is_busy() const { return is_busy_; }
  bool is_maintenance() const { return report_.is_maintenance; }
  int64_t get_output_limit() const { return granted_output_bytes_; }
  int64_t get_mean_reply_bytes() const { return report_.mean_reply_bytes; }
  // Whether a request that has begun needs a grant for its remaining bytes.
  bool has_uncovered_request() const { return report_.announced_bytes > limit_.byte_count; }
  // Whether admitted calls, or the bytes of a request or reply, wait for the pool.
  bool awaits_grant() const;
  // Whether the client has sent more than any limit has allowed.
  bool is_overdrawn() const { return report_.used.exceeds(highest_limit_); }

 private:
  struct SentProbe {
    Probe probe;
    std::optional<TimePoint> departure_time;
  };

  Duration get_mean_cpu_time() const;
  int64_t count_unadmitted_calls() const;

  CreditReport report_;
  bool needs_report_ = false;
  bool is_active_ = false;
  bool is_silent_ = false;  // The oldest probe is overdue.
  bool is_busy_ = true;     // As a client assumes before the first limit.
  Duration recent_cpu_time_{0};
  Duration countable_cpu_time_{0};  // Until the next call or reply.
  int64_t recent_call_count_ = 0;
  int64_t admitted_call_count_ = 0;
  int64_t call_window_ = kMaxGrantCallCount;
  Credits granted_;
  int64_t granted_output_bytes_ = 0;
  Credits limit_;
  Credits highest_limit_;
  std::vector<SentProbe> probes_;
  BaseRoundTrip base_round_trip_;
};

}  // namespace cellfs::sched
