#include "load/clients/group_meter.h"

namespace cellfs::load {

GroupMeter::GroupMeter(const RunPlan& plan, pb::RunReport::Group& group)
    : plan_(plan), group_(group) {
  while (group.by_second_size() < plan.workload.duration_s) group.add_by_second();
}

void GroupMeter::add_arrival(TimePoint scheduled_time, TimePoint now) {
  if (plan_.to_workload_time(scheduled_time) < 0) return;
  group_.set_scheduled_count(group_.scheduled_count() + 1);
  add_sample(*group_.mutable_generator_lag(), now - scheduled_time);
}

void GroupMeter::add_outcome(const OperationOutcome& outcome) {
  const double time_s = plan_.to_workload_time(outcome.scheduled_time);
  if (time_s < 0) return;
  const TimePoint now = Clock::now();
  const std::string_view failure = outcome.was_client_paused                     ? ""
                                   : now >= plan_.get_end_time() + kDrainTimeout ? "unanswered"
                                                                                 : outcome.failure;
  const Duration latency = failure.empty() ? now - outcome.scheduled_time : kFailureLatency;
  if (!failure.empty()) ++(*group_.mutable_failure_counts())[std::string(failure)];

  const auto add_to = [&](Statistics& statistics) {
    add_count(statistics, Counter::kOperations, 1);
    if (outcome.was_client_paused) return add_count(statistics, Counter::kPaused, 1);
    if (!failure.empty()) add_count(statistics, Counter::kFailed, 1);
    if (latency <= kLatencyLimit) add_count(statistics, Counter::kGood, 1);
    if (outcome.trace.has_waited_for_lease) add_count(statistics, Counter::kLeaseWaits, 1);
    if (outcome.is_data_damaged) add_count(statistics, Counter::kDamagedData, 1);
    add_sample(is_mutation(outcome.operation) ? *statistics.mutable_mutation()
                                              : *statistics.mutable_read(),
               latency);
  };
  const size_t index = std::to_underlying(outcome.operation);
  if (!by_operation_[index]) {
    by_operation_[index] = &(*group_.mutable_by_operation())[std::string(kOperationNames[index])];
  }
  add_to(*by_operation_[index]);
  add_count(*by_operation_[index], Counter::kServerCalls, outcome.trace.call_count);
  add_to(*group_.mutable_by_second(std::min<int>(time_s, group_.by_second_size() - 1)));
  if (!outcome.trace.server.empty()) add_to(get_server_statistics(outcome.trace.server));

  const int completion_second = plan_.to_workload_time(now);
  if (!failure.empty() || completion_second >= group_.by_second_size()) return;
  add_count(*group_.mutable_by_second(completion_second), Counter::kCompleted, 1);
  add_count(*by_operation_[index], Counter::kCompleted, 1);
  if (!outcome.trace.server.empty()) {
    add_count(get_server_statistics(outcome.trace.server), Counter::kCompleted, 1);
  }
}

void GroupMeter::update_call_counts(int second, const std::map<std::string, uint64_t>& counts) {
  for (const auto& [server, count] : counts) {
    const uint64_t previous_count = std::exchange(call_counts_[server], count);
    if (second < 0 || count <= previous_count) continue;
    add_count(*group_.mutable_by_second(second), Counter::kServerCalls, count - previous_count);
    add_count(get_server_statistics(server), Counter::kServerCalls, count - previous_count);
  }
}

Statistics& GroupMeter::get_server_statistics(std::string_view server) {
  auto entry = by_server_.find(server);
  if (entry == by_server_.end()) {
    entry = by_server_.emplace(server, &(*group_.mutable_by_server())[std::string(server)]).first;
  }
  return *entry->second;
}

}  // namespace cellfs::load
