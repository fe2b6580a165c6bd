// Which read-only copy gets a read, and when another copy gets it too. No I/O.
#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "base/clock.h"
#include "client/retry_policy.h"

namespace cellfs::client {

inline constexpr Duration kMinHedgeDelay = 15ms;
inline constexpr Duration kMaxHedgeDelay = 100ms;
// Without budget, a read goes to a healthy copy this long after it began, and to an unhealthy one
// this long after its last attempt. When all copies are slow, more attempts only add load.
inline constexpr Duration kRerouteDelay = 300ms;
inline constexpr Duration kUnhealthyRerouteDelay = 1500ms;
inline constexpr Duration kSuspectDelay = 150ms;  // A slower read makes its server suspect.
inline constexpr Duration kProbeInterval = 1s;
// After a disconnect, a copy is avoided for a random part of this time. A restarted server thus
// spends its first handshakes on the clients that have no alternative.
inline constexpr Duration kMaxReconnectDelay = 30s;
inline constexpr Duration kReconnectHedgeDelay = 800ms;  // Before a hedge to an avoided copy.

enum class AttemptOutcome {
  kServed,    // Also with an error that answers the read.
  kDeclined,  // The server does not have this volume or release, which says nothing of its health.
  kBusy,
  kUnreachable,
};

// What one client has seen of one server's reads, on all volumes.
class ServerHealth {
 public:
  // False while the server is suspect or has an overdue read.
  bool is_healthy() const { return !is_suspect_ && overdue_count_ == 0; }
  // True also for a suspect server that is only busy or slow.
  bool is_responsive() const { return !is_unreachable_ && overdue_count_ == 0; }
  // How long a read may take before it is overdue.
  Duration get_hedge_delay() const;

  void record_attempt(TimePoint now, AttemptOutcome outcome, Duration latency);
  // A handshake is no sign of a slow server, and a hedge would only start another one.
  void record_disconnect(TimePoint reconnect_time = {});
  void record_connect(TimePoint now);
  // Until then, only a read that no connected copy serves in time goes to this server.
  TimePoint get_reconnect_time() const { return reconnect_time_; }
  void add_overdue_read() { ++overdue_count_; }
  void remove_overdue_read() { --overdue_count_; }

  // Only a probe, which no operation waits for, ends a suspicion. True if the caller must send one.
  bool try_start_probe(TimePoint now);
  void finish_probe(TimePoint now, AttemptOutcome outcome, Duration latency);

 private:
  Duration mean_latency_ = kMaxHedgeDelay / 4;
  TimePoint connect_time_;
  TimePoint reconnect_time_;
  TimePoint next_probe_time_;
  int overdue_count_ = 0;
  bool is_suspect_ = false;
  bool is_unreachable_ = false;
};

// The attempts of one read. Copies are indexed in the order of add_copy, which is the preference
// among equally healthy ones.
class HedgedRead {
 public:
  explicit HedgedRead(AttemptBudget& hedge_budget) : hedge_budget_(hedge_budget) {}

  // A last resort gets the read only when no other responsive copy can take it.
  void add_copy(ServerHealth& health, bool is_last_resort);

  // The copy to send the read to now, if any.
  std::optional<size_t> start_attempt(TimePoint now);
  // When to call start_attempt again, unless an attempt ends first.
  TimePoint get_next_attempt_time() const;
  // Call it for every attempt, also after another one has answered the read.
  void finish_attempt(size_t index, AttemptOutcome outcome, TimePoint now);
  // The copy has failed this read, and gets no new attempt before `retry_time`.
  void delay_copy(size_t index, TimePoint retry_time);

  // Whether a copy that may answer soon has not failed this read yet.
  bool has_remaining_copy() const;

 private:
  struct Copy {
    ServerHealth* health;
    bool is_last_resort;
    std::optional<TimePoint> send_time;  // Of the pending attempt.
    bool is_overdue = false;
    TimePoint retry_time;
  };

  void mark_overdue_attempts(TimePoint now);
  // When `target` may get the read.
  TimePoint get_start_time(const Copy& target, bool uses_budget) const;

  AttemptBudget& hedge_budget_;
  boost::container::small_vector<Copy, 5> copies_;
  std::optional<TimePoint> reroute_time_;
  TimePoint latest_retry_time_;
};

}  // namespace cellfs::client
