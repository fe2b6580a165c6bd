// When a primary fills its out-of-sync standby again, and when it gives that server up. No I/O:
// time is an argument.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "fileserver/standby/protocol.h"

namespace cellfs::fileserver {

enum class FillAction { kWait, kFill, kReplace };

// A standby is replaced if, for kServerLossTimeout, its server has granted no lease, or has failed
// every fill, or has been evicted repeatedly without staying in sync for that long.
class StandbyHealth {
 public:
  // Call it whenever the protocol asks for a fill of the standby on `server`.
  FillAction plan_fill(const std::string& server, uint64_t term, bool has_lease, TimePoint now);

  void record_fill(const Result<>& result, TimePoint now);
  void record_eviction(TimePoint now);
  // If no other server takes the standby, the next attempt follows after kServerLossTimeout.
  void record_replacement();

  TimePoint get_next_fill_time() const { return server_.fill_time + server_.fill_delay; }
  // Those that were given up since the volume last had a stable standby, the oldest first.
  const std::vector<std::string>& get_failed_servers() const { return failed_servers_; }

 private:
  struct FailureSequence {
    void add_failure(TimePoint now);
    bool is_lasting() const { return last_time - first_time >= kServerLossTimeout; }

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
  std::vector<std::string> failed_servers_;
};

}  // namespace cellfs::fileserver
