// Which read-only copy gets a read, and when another copy gets it too. No I/O.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <optional>

#include "base/clock.h"
#include "client/retry_policy.h"
#include "client/server_load.h"

namespace cellfs::client {

inline constexpr Duration kMinHedgeDelay = 15ms;
inline constexpr Duration kMaxHedgeDelay = 100ms;
// Without budget, a read goes to a healthy copy this long after it began, and to an unhealthy one
// this long after its last attempt or progress, which allows for a ping. When all copies are slow,
// more attempts only add load.
inline constexpr Duration kRerouteDelay = 300ms;
inline constexpr Duration kUnhealthyRerouteDelay = 1200ms;
inline constexpr Duration kSuspectDelay = 150ms;  // A slower read makes its server suspect.
inline constexpr Duration kProbeInterval = 1s;    // Doubles after each failed probe.
inline constexpr Duration kMaxProbeInterval = 4s;
// A read leaves one congested copy for another only if the first is silent, or after this long.
inline constexpr Duration kMaxCongestedWait = 10s;
// After a disconnect, a copy is avoided for a random part of this time. A restarted server thus
// spends its first handshakes on the clients that have no alternative.
inline constexpr Duration kMaxReconnectDelay = 30s;
// Before a hedge to an avoided copy, or from a handshake that may be one of a whole lab's.
inline constexpr Duration kReconnectHedgeDelay = 800ms;
// A handshake costs as much as this many reads. So that many go to a connected copy instead, before
// the client connects to one that it prefers.
inline constexpr int kReadsPerHandshake = 16;

// The longest gap between the bytes of large replies that still counts as a running transfer. A
// longer one is more likely a congested server, which announces a reply long before it sends it.
inline constexpr Duration kMaxTransferGap = 500ms;

enum class AttemptOutcome {
  kServed,    // Also with an error that answers the read.
  kDeclined,  // The server does not have this volume or release, which says nothing of its health.
  kBusy,
  kNoCredit,  // The read was not sent.
  kUnreachable,
};

// What a read costs a server beyond the read itself, lowest first.
enum class ConnectionCost { kNone, kSharedHandshake, kHandshake, kEarlyReconnect };

// The part of every read's latency that is due to the client's own link, and that no hedge can
// avoid. Any fast read lowers it. It rises only when two servers in a row are slow.
class LinkLatency {
 public:
  // For a read with a small reply.
  void record_read(uint64_t server_id, Duration latency);
  Duration get_latency() const { return latency_; }

 private:
  static constexpr Duration kMaxLatency = 500ms;

  Duration latency_{};
  uint64_t last_server_id_ = 0;
  Duration last_latency_{};
};

// What one client has seen of one server's reads, on all volumes.
class ServerHealth {
 public:
  // False while the server is suspect or has an overdue read.
  bool is_healthy() const { return !is_suspect_ && overdue_count_ == 0; }
  // True also for a suspect server that is only busy or slow.
  bool is_responsive() const { return !is_unreachable_ && overdue_count_ == 0; }
  // How long a read that was sent at `send_time` may take before it is overdue.
  Duration get_hedge_delay(TimePoint send_time) const;
  void set_link_latency(Duration latency) { link_latency_ = latency; }

  // Bytes of large replies last arrived at `progress_time`.
  void record_progress(TimePoint progress_time) { progress_time_ = progress_time; }
  void record_activity(TimePoint activity_time) { activity_time_ = activity_time; }
  TimePoint get_activity_time() const { return activity_time_; }
  // A reply of `byte_count` to a read that was sent at `send_time` is complete.
  void record_large_reply(TimePoint send_time, int64_t byte_count = 0);
  int64_t get_large_reply_bytes() const { return large_reply_bytes_; }
  // Arriving bytes no longer excuse the reads that were sent before `now`.
  void record_slow_link(TimePoint now) { overtaken_send_time_ = now; }
  // Since when a read that was sent at `send_time` waits for the server, as opposed to the link. In
  // the future while replies that precede its own are arriving.
  TimePoint get_wait_start_time(TimePoint send_time, Duration max_gap = kMaxTransferGap) const;

  void record_attempt(TimePoint now, AttemptOutcome outcome, Duration latency);
  // A handshake is no sign of a slow server, and a hedge would only start another one.
  void record_disconnect(TimePoint reconnect_time = {});
  void record_connect(TimePoint now);
  TimePoint get_connect_time() const { return connect_time_; }
  // Until then, only a read that no connected copy serves in time goes to this server.
  TimePoint get_reconnect_time() const { return reconnect_time_; }
  void record_send() { is_connecting_ = true; }
  // A read has gone to a less preferred copy.
  void record_bypass() { bypass_count_ = std::min(bypass_count_ + 1, kReadsPerHandshake); }
  ConnectionCost get_connection_cost(TimePoint now) const;
  void add_overdue_read() { ++overdue_count_; }
  void remove_overdue_read() { --overdue_count_; }
  // This client's reservations of the server's credit.
  void add_credit_waits(int change) { credit_wait_count_ += change; }
  int get_credit_wait_count() const { return credit_wait_count_; }

  // Only a probe, which no operation waits for, ends a suspicion. True if the caller must send one.
  bool try_start_probe(TimePoint now);
  void finish_probe(TimePoint now, AttemptOutcome outcome, Duration latency);

  ServerLoad load;

 private:
  Duration mean_latency_ = kMaxHedgeDelay / 4;
  Duration link_latency_{};
  Duration transfer_duration_{};  // Of the last large reply, its wait for earlier ones included.
  Duration probe_interval_ = kProbeInterval;
  TimePoint progress_time_;
  TimePoint activity_time_;
  TimePoint overtaken_send_time_;  // Replies to later reads have passed those sent before this.
  TimePoint connect_time_;
  TimePoint reconnect_time_;
  TimePoint next_probe_time_;
  int64_t large_reply_bytes_ = 0;
  int overdue_count_ = 0;
  int credit_wait_count_ = 0;
  int bypass_count_ = 0;
  bool is_connecting_ = false;  // Meaningful only while there is no connection.
  bool is_suspect_ = false;
  bool is_unreachable_ = false;
};

// What the hedges of one client share.
struct HedgeBudget : AttemptBudget {
  // Only a trial of another copy tells a server's slow link from the client's own. A trial that the
  // other copy does not win wastes a reply, so none follows before this time.
  TimePoint next_trial_time;
};

// The attempts of one read. Copies are indexed in the order of add_copy, which is the preference
// among equally healthy ones.
class HedgedRead {
 public:
  // A read that `is_bulk` is hedged later, because a second reply would occupy the link for long.
  explicit HedgedRead(HedgeBudget& hedge_budget, bool is_bulk = false)
      : hedge_budget_(hedge_budget), is_bulk_(is_bulk) {}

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
  // After kNoCredit, the copy gets no attempt until this call. Returns whether the caller must send
  // the read to it now.
  bool finish_credit_wait(size_t index, bool has_credit, TimePoint now);

  // Whether a copy that may answer soon has not failed this read yet.
  bool has_remaining_copy() const;
  // The same, without the copies that are overdue.
  bool has_responsive_copy() const;
  // Whether any copy has yet to give this read a final answer.
  bool has_retryable_copy() const;
  bool is_retryable(size_t index) const { return copies_[index].retry_time != TimePoint::max(); }

 private:
  struct Copy {
    ServerHealth* health;
    bool is_last_resort;
    std::optional<TimePoint> send_time;  // Of the pending attempt.
    bool is_overdue = false;
    bool awaits_credit = false;
    TimePoint retry_time;
    int64_t initial_reply_bytes = 0;  // Those of `health` at `send_time`.
    bool is_on_trial = false;         // Its arriving bytes no longer excuse the wait.

    TimePoint get_wait_start_time(Duration max_gap = kMaxTransferGap) const {
      return is_on_trial ? *send_time : health->get_wait_start_time(*send_time, max_gap);
    }
    void record_send(TimePoint now);
  };

  TimePoint get_overdue_time(const Copy& copy) const;
  TimePoint get_trial_time(const Copy& copy) const;
  void mark_overdue_attempts(TimePoint now);
  // When `target` may get the read.
  TimePoint get_start_time(const Copy& target, bool uses_budget) const;

  HedgeBudget& hedge_budget_;
  bool is_bulk_;
  int credit_wait_count_ = 0;
  boost::container::small_vector<Copy, 5> copies_;
  std::optional<TimePoint> reroute_time_;
  TimePoint latest_retry_time_;
  int trial_count_ = 0;
};

}  // namespace cellfs::client
