// Which read-only copy gets a read, and when another copy gets it too. No I/O.
#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "base/clock.h"
#include "client/retry_policy.h"

namespace cellfs::client {

inline constexpr Duration kMinHedgeDelay = 15ms;
inline constexpr Duration kMaxHedgeDelay = 100ms;
inline constexpr Duration kRerouteDelay = 300ms;  // After this, another copy needs no budget.
inline constexpr Duration kSuspectDelay = 1s;
inline constexpr Duration kProbeInterval = 1s;

// In order of preference.
enum class HealthLevel { kHealthy, kSlow, kSuspect };

// What one client has seen of one server's reads, on all volumes.
class ServerHealth {
 public:
  HealthLevel get_level(TimePoint now) const;
  // How long a read may take before it is overdue.
  Duration get_hedge_delay() const;

  void record_service(Duration latency);
  void record_refusal(TimePoint now, Duration retry_delay);
  void record_failure() { is_suspect_ = true; }
  void add_overdue_read() { ++overdue_count_; }
  void remove_overdue_read() { --overdue_count_; }

  // Only a probe, which no operation waits for, ends a suspicion. True if the caller must send one.
  bool try_start_probe(TimePoint now);
  void finish_probe(TimePoint now, bool is_served);

 private:
  Duration mean_latency_ = kMaxHedgeDelay / 4;
  TimePoint busy_until_;
  std::optional<TimePoint> first_refusal_time_;  // Since the last read that was served.
  TimePoint next_probe_time_;
  int overdue_count_ = 0;
  bool is_suspect_ = false;
};

// The attempts of one read. Copies are indexed in the order of add_copy, which is the preference
// among equally healthy ones.
class HedgedRead {
 public:
  explicit HedgedRead(AttemptBudget& hedge_budget) : hedge_budget_(hedge_budget) {}

  // A last resort gets the read only when no other copy that is not suspect can take it.
  void add_copy(const ServerHealth& health, bool is_last_resort);

  // The copy to send the read to now, if any.
  std::optional<size_t> start_attempt(TimePoint now);
  // When start_attempt can next succeed, unless an attempt fails first.
  TimePoint get_next_attempt_time() const;
  // The copy gets no new attempt before `retry_time`.
  void fail_attempt(size_t index, TimePoint retry_time);
  // Whether a copy that is not suspect has not failed this read yet.
  bool has_remaining_copy(TimePoint now) const;

 private:
  struct Copy {
    const ServerHealth* health;
    bool is_last_resort;
    std::optional<TimePoint> send_time;  // Of the pending attempt.
    TimePoint retry_time;
  };

  // When every pending attempt is old enough for another one to start.
  TimePoint get_hedge_time(bool uses_budget) const;

  AttemptBudget& hedge_budget_;
  boost::container::small_vector<Copy, 5> copies_;
};

}  // namespace cellfs::client
