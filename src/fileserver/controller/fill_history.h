// When a primary fills its standby again, and for how long that standby's server has been failing.
// The planner replaces it then. No I/O: time is an argument.
#pragma once

#include <cstdint>
#include <string>

#include "base/clock.h"
#include "base/result.h"

namespace cellfs::fileserver {

// After this long, the planner looks for another server.
inline constexpr Duration kMaxFailureDuration = 10s;

class FillHistory {
 public:
  // Call it whenever `server` needs a fill that has not started.
  void observe_target(const std::string& server, uint64_t term, bool has_lease, TimePoint now);
  void record_fill(const Result<>& result, TimePoint now);
  void record_eviction(TimePoint now);
  void require_full_copy() { needs_full_copy_ = true; }  // Until a fill succeeds.

  const std::string& get_server() const { return server_.name; }
  bool needs_full_copy() const { return needs_full_copy_; }
  TimePoint get_next_fill_time() const;
  // For how long the server has granted no lease, has failed every fill, or has been evicted
  // repeatedly without staying in sync for kServerLossTimeout.
  Duration get_failure_duration(TimePoint now) const;

 private:
  struct FailureSequence {
    void add_failure(TimePoint now);

    size_t count = 0;
    TimePoint first_time{};
    TimePoint last_time{};
  };

  struct ServerRecord {
    std::string name;
    uint64_t term = 0;
    FailureSequence missing_leases;  // In `term`.
    FailureSequence failed_fills;    // In `term`, under the current lease.
    FailureSequence evictions;
    TimePoint fill_time{};  // When the last fill ended.
    Duration fill_delay{};
  };

  ServerRecord server_;
  bool needs_full_copy_ = false;
};

}  // namespace cellfs::fileserver
