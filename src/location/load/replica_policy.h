#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "location/database/database.h"
#include "location/load/load_table.h"

namespace cellfs::location {

// Decides which temporary read-only copies to add and remove. A saturated server cannot measure the
// demand that waits in its clients, so the number of copies doubles until the saturation ends. See
// journal/temporary-replicas.md.
//
// Its state is soft: a new sync site starts with a new object. No I/O, and not thread-safe.
class ReplicaPolicy {
 public:
  using Change = pb::ChangeTemporaryReplicas::Request;

  struct Options {
    size_t max_temporary_count = 0;  // Of one volume.
    Duration idle_timeout{};         // How long a copy is surplus before it is removed.
  };

  explicit ReplicaPolicy(Options options) : options_(options) {}

  // Scans the whole database for temporary copies that plan_changes may not know.
  void adopt_replicas(const Database& database);
  // Call it about twice a second, after the previous changes have been applied or have failed.
  std::vector<Change> plan_changes(const Database& database, const LoadTable& loads, TimePoint now);

 private:
  struct VolumeState {
    uint64_t used_bytes = 0;
    std::optional<double> saturated_copy_load;  // What one copy carried at the last saturation.
    std::optional<TimePoint> saturation_start_time;
    std::optional<TimePoint> surplus_start_time;
    TimePoint next_growth_time = TimePoint::min();
    // By server: when the temporary copy is removed, unless it serves the release before.
    std::map<std::string, TimePoint> failure_deadlines;
    std::map<std::string, std::optional<TimePoint>> slow_start_times;  // By server.
  };
  struct Observation;
  struct Round;

  static Observation observe_volume(const Round& round, const pb::VolumeEntry& entry);
  void plan_failure_removals(const Round& round, const Observation& volume, Change& change);
  void plan_slow_removals(const Round& round, const Observation& volume, Change& change);
  void plan_surplus_removals(const Round& round, const Observation& volume, Change& change);
  void plan_additions(Round& round, const Observation& volume, Change& change);
  // The idle servers that can take a copy, least loaded first.
  std::vector<std::string> list_targets(const Round& round, const Observation& volume) const;

  Options options_;
  std::map<uint64_t, VolumeState> volumes_;  // Those that are hot or have temporary copies.
  std::map<std::string, TimePoint> target_retry_times_;  // Of servers on which a copy failed.
};

}  // namespace cellfs::location
