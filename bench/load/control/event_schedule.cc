#include "load/control/event_schedule.h"

#include "load/control/fill.h"

namespace cellfs::load {
namespace {

constexpr Duration kRecoveryTimeout = 30s;
constexpr Duration kRestartDelayAfterFailure = 100ms;

}  // namespace

EventSchedule::EventSchedule(client::Client& client, const RunPlan& plan, ServerMonitor& monitor,
                             const supervisor::LocalCell* cell, pb::RunReport& report)
    : loop_(client.get_loop()),
      locations_(client.get_locations().get_location_client()),
      plan_(plan),
      monitor_(monitor),
      history_(plan.get_history_directory(), plan.shard_index, plan.shard_count),
      recorder_{plan, report, [this](const Record& record) { history_.add_record(record); }},
      maintenance_(client, recorder_) {
  if (cell) node_faults_.emplace(loop_, *cell, monitor);
}

Task<Result<>> EventSchedule::run_events(Completion<> clients_finished) {
  const std::vector<Event>& events = plan_.workload.events;
  for (uint32_t index = 0; index < events.size(); ++index) {
    co_await loop_.sleep_for(plan_.to_time_point(events[index].at_s) - Clock::now());
    const Action action = events[index].action;
    if (is_client_action(action) || (plan_.shard_index > 0 && !is_batch_action(action))) continue;
    ++running_count_;
    spawn_task(run_event(index), [this] { --running_count_; });
  }
  Timer drain_timer(loop_);
  drain_timer.start_at(plan_.get_end_time() + kDrainTimeout,
                       [clients_finished] { clients_finished.set_value(); });
  co_await clients_finished;
  if (node_faults_) co_await node_faults_->undo_faults();
  while (running_count_ > 0) co_await loop_.sleep_for(10ms);
  co_await wait_for_servers();
  co_await maintenance_.read_back_dumps();
  co_return history_.finish();
}

Task<> EventSchedule::run_event(uint32_t index) {
  const Event& event = plan_.workload.events[index];
  pb::RunReport::Event outcome;
  outcome.set_started_s(plan_.to_workload_time(Clock::now()));
  bool repeats = false;
  do {
    Result<> result = make_error(ErrorCode::kUnsupported, "left to external fault injection");
    if (!is_node_action(event.action)) {
      result = co_await maintenance_.run_event(event, outcome);
    } else if (node_faults_) {
      result = co_await node_faults_->apply_event(event, *outcome.mutable_node());
      record_failure(plan_, plan_.to_time_point(event.at_s), result, outcome);
    }
    outcome.set_run_count(outcome.run_count() + 1);
    outcome.set_finished_s(plan_.to_workload_time(Clock::now()));
    repeats = event.repeats && Clock::now() < plan_.get_end_time();
    if (result || (repeats && result.error().code == ErrorCode::kCancelled)) continue;
    outcome.set_error(result.error().message);
    if (repeats) co_await loop_.sleep_for(kRestartDelayAfterFailure);
  } while (repeats);
  (*recorder_.report.mutable_events())[index] = std::move(outcome);
}

// Until every server answers and the location database has a majority.
Task<> EventSchedule::wait_for_servers() {
  const TimePoint deadline = Clock::now() + kRecoveryTimeout;
  while (Clock::now() < deadline) {
    if (monitor_.are_all_responsive() && co_await list_servers(locations_)) break;
    co_await loop_.sleep_for(50ms);
  }
}

}  // namespace cellfs::load
