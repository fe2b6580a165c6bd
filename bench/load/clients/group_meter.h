// Turns the outcomes of a group's operations and calls into its statistics.
#pragma once

#include <map>
#include <string>

#include "client/types.h"
#include "load/report/statistics.h"
#include "load/run_plan.h"

namespace cellfs::load {

struct OperationOutcome {
  Operation operation = Operation::kStat;
  uint32_t volume = 0;
  TimePoint scheduled_time;
  client::CallTrace trace;
  std::string_view failure;  // The reason. Empty for a correct result.
  uint64_t data_bytes = 0;   // Read or written.
  bool is_data_damaged = false;
  bool was_client_paused = false;
};

struct CallOutcome {
  Statistics* method_statistics = nullptr;  // From GroupMeter::get_method_statistics.
  std::string_view server;
  TimePoint submit_time;
  // Empty if the call waited for a lease to expire, or its own client was paused.
  std::optional<TimePoint> first_response_time;
  uint64_t request_bytes = 0;
  uint64_t reply_bytes = 0;
  std::optional<Counter> refusal;  // kServerRefusals or kLocalRefusals.
};

// The key of an error in the result's `failures`.
std::string_view get_failure_reason(ErrorCode code);

// An operation counts in the second in which it was scheduled, a call in that of its submission,
// and neither in the warm-up. Not thread-safe.
class GroupMeter {
 public:
  GroupMeter(const RunPlan& plan, const ClientGroup& group, pb::RunReport& report);

  void add_arrival(TimePoint scheduled_time, TimePoint now);
  // An arrival that the generator reached too late to offer it.
  void add_late_arrival(Operation operation, TimePoint scheduled_time);
  void add_outcome(const OperationOutcome& outcome);
  void add_call(const CallOutcome& call);
  void add_busy_reply(Duration time_since_send);
  // Call it as each second ends, with the calls sent to each server since the start.
  void update_call_counts(int second, const std::map<std::string, uint64_t>& counts);

  Statistics& get_method_statistics(const pb::MethodDeclaration& method,
                                    const rpc::Message& request);

 private:
  // Visits the statistics that cover `time_s`: the group's and, unless it is empty, `server`'s.
  void visit_statistics(double time_s, std::string_view server, const auto& visit);
  Statistics& get_operation_statistics(Operation operation);
  bool is_failure_expected(const OperationOutcome& outcome, std::string_view reason,
                           Interval interval) const;

  const RunPlan& plan_;
  const ClientGroup& group_;
  pb::RunReport::Group& report_;
  Histogram& busy_replies_;
  std::array<Statistics*, kOperationNames.size()> by_operation_{};
  std::map<uint32_t, Statistics*> by_method_;
  std::map<std::string, pb::RunReport::Series*, std::less<>> by_server_;
  std::map<std::string, uint64_t> call_counts_;
};

}  // namespace cellfs::load
