#include "load/clients/group_meter.h"

#include <cstring>

namespace cellfs::load {
namespace {

constexpr auto kOverloadReasons = std::to_array<std::string_view>(
    {"backlog_full", "busy", "unanswered", "outcome_unknown", "ETIMEDOUT"});

void add_latency(Statistics& statistics, Operation operation, Duration latency) {
  add_sample(is_mutation(operation) ? *statistics.mutable_mutation() : *statistics.mutable_read(),
             latency);
}

}  // namespace

std::string_view get_failure_reason(ErrorCode code) {
  switch (code) {
    case ErrorCode::kBusy:
      return "busy";
    case ErrorCode::kOutcomeUnknown:
      return "outcome_unknown";
    default:
      return strerrorname_np(to_errno(code));
  }
}

GroupMeter::GroupMeter(const RunPlan& plan, const ClientGroup& group, pb::RunReport& report)
    : plan_(plan),
      group_(group),
      report_((*report.mutable_groups())[group.name]),
      busy_replies_(*report.mutable_busy_replies()) {
  while (report_.by_second_size() < plan.workload.duration_s) report_.add_by_second();
}

void GroupMeter::visit_statistics(double time_s, std::string_view server, const auto& visit) {
  const int second = std::min<int>(time_s, report_.by_second_size() - 1);
  visit(*report_.mutable_by_second(second));
  if (server.empty()) return;
  auto entry = by_server_.find(server);
  const int step_s = plan_.workload.get_server_step_s();
  if (entry == by_server_.end()) {
    pb::RunReport::Series& series = (*report_.mutable_by_server())[std::string(server)];
    while (series.steps_size() * step_s < report_.by_second_size()) series.add_steps();
    entry = by_server_.emplace(server, &series).first;
  }
  visit(*entry->second->mutable_steps(second / step_s));
}

void GroupMeter::add_arrival(TimePoint scheduled_time, TimePoint now) {
  if (plan_.to_workload_time(scheduled_time) < 0) return;
  report_.set_scheduled_count(report_.scheduled_count() + 1);
  add_sample(*report_.mutable_generator_lag(), now - scheduled_time);
}

void GroupMeter::add_late_arrival(Operation operation, TimePoint scheduled_time) {
  const double time_s = plan_.to_workload_time(scheduled_time);
  if (time_s < 0) return;
  const auto add_to = [&](Statistics& statistics) {
    add_count(statistics, Counter::kLate, 1);
    add_latency(statistics, operation, kFailureLatency);
  };
  add_to(get_operation_statistics(operation));
  visit_statistics(time_s, "", add_to);
}

void GroupMeter::add_outcome(const OperationOutcome& outcome) {
  const TimePoint now = Clock::now();
  const Interval interval = plan_.to_interval(outcome.scheduled_time, now);
  const std::string_view failure = outcome.was_client_paused                     ? ""
                                   : now >= plan_.get_end_time() + kDrainTimeout ? "unanswered"
                                                                                 : outcome.failure;
  if (interval.begin_s < 0) return;
  const Duration latency = failure.empty() ? now - outcome.scheduled_time : kFailureLatency;
  if (!failure.empty()) ++(*report_.mutable_failure_counts())[std::string(failure)];
  const bool is_unexplained = !failure.empty() && !is_failure_expected(outcome, failure, interval);

  const auto add_to = [&](Statistics& statistics) {
    add_count(statistics, Counter::kOperations, 1);
    if (outcome.trace.call_count > 0 || outcome.trace.has_awaited_background_call)
      add_count(statistics, Counter::kMisses, 1);
    if (outcome.was_client_paused) return add_count(statistics, Counter::kPaused, 1);
    if (!failure.empty()) add_count(statistics, Counter::kFailed, 1);
    if (is_unexplained) add_count(statistics, Counter::kUnexplainedFailures, 1);
    if (latency <= kLatencyLimit) add_count(statistics, Counter::kGood, 1);
    if (outcome.trace.has_waited_for_lease) add_count(statistics, Counter::kLeaseWaits, 1);
    if (outcome.is_data_damaged) add_count(statistics, Counter::kDamagedData, 1);
    add_latency(statistics, outcome.operation, latency);
  };
  Statistics& by_operation = get_operation_statistics(outcome.operation);
  add_to(by_operation);
  add_count(by_operation, Counter::kServerCalls, outcome.trace.call_count);
  visit_statistics(interval.begin_s, outcome.trace.server, add_to);

  if (!failure.empty() || interval.end_s >= report_.by_second_size()) return;
  const auto add_completion = [&](Statistics& statistics) {
    add_count(statistics, Counter::kCompleted, 1);
    add_count(statistics, Counter::kDataBytes, outcome.data_bytes);
  };
  add_completion(by_operation);
  visit_statistics(interval.end_s, outcome.trace.server, add_completion);
}

bool GroupMeter::is_failure_expected(const OperationOutcome& outcome, std::string_view reason,
                                     Interval interval) const {
  return (group_.is_heavy && std::ranges::count(kOverloadReasons, reason) > 0) ||
         (plan_.allows_io_errors && (reason == "EIO" || reason == "ENOSPC")) ||
         plan_.faults.explains_failure(plan_.workload, group_, outcome.volume, outcome.trace.server,
                                       interval);
}

void GroupMeter::add_call(const CallOutcome& call) {
  const Interval interval = plan_.to_interval(call.submit_time, Clock::now());
  if (interval.begin_s < 0) return;
  const bool is_timed =
      call.first_response_time && !plan_.faults.is_node_faulted(call.server, interval);
  const auto add_to = [&](Statistics& statistics) {
    add_count(statistics, Counter::kSubmittedCalls, 1);
    add_count(statistics, Counter::kRequestBytes, call.request_bytes);
    add_count(statistics, Counter::kReplyBytes, call.reply_bytes);
    if (call.refusal) add_count(statistics, *call.refusal, 1);
    if (is_timed) {
      add_sample(*statistics.mutable_first_response(),
                 *call.first_response_time - call.submit_time);
    }
  };
  add_to(*call.method_statistics);
  visit_statistics(interval.begin_s, call.server, add_to);
}

void GroupMeter::add_busy_reply(Duration time_since_send) {
  add_sample(busy_replies_, time_since_send);
}

void GroupMeter::update_call_counts(int second, const std::map<std::string, uint64_t>& counts) {
  for (const auto& [server, count] : counts) {
    const uint64_t previous_count = std::exchange(call_counts_[server], count);
    if (second < 0 || count <= previous_count) continue;
    visit_statistics(second, server, [&](Statistics& statistics) {
      add_count(statistics, Counter::kServerCalls, count - previous_count);
    });
  }
}

Statistics& GroupMeter::get_operation_statistics(Operation operation) {
  const size_t index = std::to_underlying(operation);
  if (!by_operation_[index]) {
    by_operation_[index] = &(*report_.mutable_by_operation())[std::string(kOperationNames[index])];
  }
  return *by_operation_[index];
}

Statistics& GroupMeter::get_method_statistics(const pb::MethodDeclaration& method,
                                              const rpc::Message& request) {
  Statistics*& statistics = by_method_[method.id()];
  if (!statistics) {
    std::string name = request.GetTypeName();  // cellfs.pb.METHOD.Request
    name.erase(name.rfind('.'));
    statistics = &(*report_.mutable_by_method())[name.substr(name.rfind('.') + 1)];
  }
  return *statistics;
}

}  // namespace cellfs::load
