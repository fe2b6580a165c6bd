// Turns the outcomes of a group's operations into its statistics.
#pragma once

#include <map>
#include <string>

#include "client/types.h"
#include "load/report/statistics.h"
#include "load/run_plan.h"

namespace cellfs::load {

struct OperationOutcome {
  Operation operation = Operation::kStat;
  TimePoint scheduled_time;
  client::CallTrace trace;
  std::string_view failure;  // The reason. Empty for a correct result.
  bool is_data_damaged = false;
  bool was_client_paused = false;
};

// An operation counts in the second in which it was scheduled, and not at all in the warm-up.
class GroupMeter {
 public:
  GroupMeter(const RunPlan& plan, pb::RunReport::Group& group);

  void add_arrival(TimePoint scheduled_time, TimePoint now);
  void add_outcome(const OperationOutcome& outcome);
  // Call it as each second ends, with the calls sent to each server since the start.
  void update_call_counts(int second, const std::map<std::string, uint64_t>& counts);

 private:
  Statistics& get_server_statistics(std::string_view server);

  const RunPlan& plan_;
  pb::RunReport::Group& group_;
  std::array<Statistics*, kOperationNames.size()> by_operation_{};
  std::map<std::string, Statistics*, std::less<>> by_server_;
  std::map<std::string, uint64_t> call_counts_;
};

}  // namespace cellfs::load
