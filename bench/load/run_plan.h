// What all the processes of one shard of a run agree on.
#pragma once

#include <cmath>
#include <optional>
#include <set>

#include "base/cell_config.h"
#include "load/check/fault_schedule.h"
#include "load/check/violation.h"
#include "load/workload/dataset.h"
#include "load/workload/host_groups.h"
#include "rpc/client/channel.h"

namespace cellfs::load {

// The latency of a failed operation, and the timeout of every operation.
inline constexpr Duration kFailureLatency = 60s;
// An operation that is still outstanding this long after the run's end has failed. It exceeds a
// lease, for which a correct mutation may wait.
inline constexpr Duration kDrainTimeout = 6s;
// Then the faults are undone, and mutations have this much longer to learn their outcome.
inline constexpr Duration kOutcomeTimeout = 15s;

inline constexpr char kManifestName[] = "manifest";

struct RunPlan {
  Workload workload;
  Dataset dataset;
  Path directory;  // For this shard's own files.
  Path config_file;
  CellConfig cell;
  rpc::Credentials credentials;  // An administrator's.
  double rate_scale = 1;
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
  // The first shards, which have no clients and divide the backups and checks among them.
  uint32_t tool_shard_count = 0;
  std::optional<Violation> injected_fault;
  // Servers that lose their disk. Their read-write volumes end up offline or restored.
  std::set<std::string> lost_servers;
  std::set<std::string> faulted_nodes;  // From outside, the lost servers included.
  FaultSchedule faults;
  bool allows_io_errors = false;
  TimePoint start_time;  // Of the warm-up.

  // Sets config_file, cell and credentials.
  [[nodiscard]] Result<> load_cell_config(const Path& path) {
    TRY_ASSIGN(const Config config, load_config(path));
    config_file = config.root.get_file_path();
    cell = config.cell;
    const Path token_file = config.root.get_table("client").get_path("token_file", Path());
    TRY_ASSIGN(credentials, rpc::load_credentials(cell, token_file));
    return {};
  }

  bool has_clients() const { return shard_index >= tool_shard_count; }
  bool has_tools() const { return shard_index == 0 || !has_clients(); }
  // Empty if this shard runs no clients of `group`.
  std::optional<ShardPosition> find_shard_position(const ClientGroup& group) const {
    if (!has_clients()) return std::nullopt;
    return load::find_shard_position(
        workload, group.host_group,
        {shard_index - tool_shard_count, shard_count - tool_shard_count});
  }

  // Conversions to and from the workload's time, whose 0 is the end of the warm-up.
  TimePoint to_time_point(double time_s) const {
    return start_time + Duration(std::llround((workload.warmup_s + time_s) * 1e9));
  }
  double to_workload_time(TimePoint time) const {
    return to_seconds(time - start_time) - workload.warmup_s;
  }
  Interval to_interval(TimePoint begin_time, TimePoint end_time) const {
    return {to_workload_time(begin_time), to_workload_time(end_time)};
  }
  TimePoint get_end_time() const { return to_time_point(workload.duration_s); }
  int64_t get_elapsed_ns() const { return (Clock::now() - start_time).count(); }

  Path get_manifest_path() const { return directory / kManifestName; }
  Path get_history_directory() const { return directory / "history"; }
};

}  // namespace cellfs::load
