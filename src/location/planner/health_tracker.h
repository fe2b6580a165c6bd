// Judges the file servers by their reports over time. Every member has one, so that a new sync site
// need not observe an outage again. No I/O, and not thread-safe.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "location/database/database.h"
#include "location/load/load_table.h"
#include "location/planner/cell_view.h"

namespace cellfs::location {

// A server counts as silent after 2.5 to 4 s, and an election can take 2 s. So a rebuild starts
// within 15 s.
inline constexpr Duration kLossTimeout = 8s;
inline constexpr Duration kFillFailureTimeout = 10s;
inline constexpr Duration kPlannedStopTimeout = 30min;

class HealthTracker {
 public:
  struct Observation {
    const Database& database;
    const LoadTable& loads;
    std::function<bool(const std::string& server)> is_silent;
    TimePoint now;
    int64_t wall_time_ns = 0;
  };

  // Call it several times a second.
  CellView observe_cell(const Observation& observation);
  // The verdicts of the last observation that differ from the database's.
  const std::vector<pb::SpeedChange>& get_speed_changes() const { return speed_changes_; }

 private:
  // Makes hardware that fails repeatedly prove itself for longer each time.
  struct Probation {
    void record_failure() { ++failure_count; }
    Duration get_duration(Duration base) const;

    int failure_count = 0;
  };

  struct SpeedRecord {
    bool is_slow = false;          // In the database.
    Duration contrary_duration{};  // For which the measurements have contradicted that.
    Probation probation;
  };

  struct StoreRecord {
    SpeedRecord speed;
    Duration full_duration{};
  };

  struct ServerRecord {
    Duration outage_duration{};
    Duration running_duration{};
    Probation probation;
    SpeedRecord link;
    std::map<uint64_t, StoreRecord> stores;
  };

  ServerView observe_server(const Observation& observation, const pb::ServerEntry& entry);
  ServerState judge_state(const Observation& observation, const pb::ServerEntry& entry,
                          bool is_working);
  void mark_booting_zones(std::vector<ServerView>& servers) const;
  void judge_disks(const Observation& observation);
  void judge_links(const Observation& observation);
  // Returns whether the verdict should change.
  bool judge_speed(SpeedRecord& record, bool is_slow, Duration latency, Duration limit) const;
  void add_speed_change(const std::string& server, uint64_t store_id, bool is_slow);

  std::map<std::string, ServerRecord> records_;
  std::vector<pb::SpeedChange> speed_changes_;
  TimePoint time_ = TimePoint::max();
  Duration interval_{};  // Since the previous observation.
};

}  // namespace cellfs::location
