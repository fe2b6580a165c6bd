// The events that act on volumes: the `cellfs` tools, kill_tool and corrupt.
#pragma once

#include <map>

#include "load/clients/recorded_access.h"
#include "load/control/child_process.h"

namespace cellfs::load {

// Adds a failure that ends now to `outcome`, unless `result` is a success or comes from kill_tool.
void record_failure(const RunPlan& plan, TimePoint begin_time, const Result<>& result,
                    pb::RunReport::Event& outcome, std::optional<uint32_t> volume = {});

class MaintenanceEvents {
 public:
  // `client` is an administrator's.
  MaintenanceEvents(client::Client& client, Recorder& recorder);

  Task<Result<>> run_event(const Event& event, pb::RunReport::Event& outcome);
  // Restores a sample of each backup's volumes, and reads them into the history.
  Task<> read_back_dumps();

 private:
  struct Backup {
    std::optional<int64_t> complete_run_begin_ns;  // Of the last run without a failed volume.
    std::set<std::string> damaged_volumes;         // As that run and later ones reported.
  };

  Task<Result<>> run_batch_tool(const Event& event, pb::RunReport::Event& outcome);
  void record_passed_checks(const Event& event, int64_t begin_ns, const std::string& output);
  Task<Result<>> run_for_each_volume(const Event& event, pb::RunReport::Event& outcome);
  Task<Result<>> run_for_volume(Action action, uint32_t volume, pb::RunReport::Event& outcome);
  Task<Result<>> run_volume_tool(Action action, uint32_t volume);
  Task<Result<std::string>> choose_move_target(uint32_t volume);
  Task<Result<>> damage_volume(uint32_t volume);
  Task<Result<ToolResult>> run_tool(Action action, std::vector<std::string> arguments);
  Task<> read_back_dump(const Event& event, uint32_t volume);
  Task<Result<>> restore_and_read(const Event& event, uint32_t volume);
  bool is_in_tool_shard(uint32_t volume) const;
  uint32_t get_event_index(const Event& event) const;
  Result<Path> write_volume_list(const Event& event) const;
  Path get_event_path(const Event& event, std::string_view name) const;

  client::Client& client_;
  Recorder& recorder_;
  const RunPlan& plan_;
  const Workload& workload_;
  Random random_;
  std::vector<ToolRunner> runners_;         // Indexed by Action.
  std::map<const Event*, Backup> backups_;  // Those that have run to their end.
};

}  // namespace cellfs::load
