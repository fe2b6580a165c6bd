#include "location/planner/planner_service.h"

#include "base/log.h"
#include "base/random.h"
#include "location/planner/protection_report.h"

namespace cellfs::location {
namespace {

constexpr Duration kMinRoundInterval = 50ms;
constexpr Duration kMaxRoundInterval = 250ms;
constexpr Duration kWriteTimeout = 2s;
// Commits and failovers wait for the same thread, so planning takes at most a fifth of it.
constexpr int kIdleTimeFactor = 4;

}  // namespace

void PlannerService::add_handlers(rpc::Server& server) {
  server.add_handler<pb::GetProtectionStatus>([this](rpc::Call call, auto request) {
    service_.dispatch_call(std::move(call), std::move(request), [this](rpc::Call& call, auto) {
      return get_protection_status(call.get_deadline());
    });
  });
}

Task<Reply<pb::GetProtectionStatus>> PlannerService::get_protection_status(TimePoint deadline) {
  CO_TRY(co_await state_machine_.synchronize(deadline));
  const CellView cell = observe_cell();
  pb::GetProtectionStatus::Reply reply;
  const Database& database = state_machine_.get_database();
  *reply.mutable_status() =
      summarize_protection(database, deviations_.list_deviations(database, cell));
  co_return reply;
}

CellView PlannerService::observe_cell() {
  const TimePoint now = Clock::now();
  return health_.observe_cell(
      {state_machine_.get_database(), service_.get_loads(),
       [&](const std::string& server) { return activity_.is_unresponsive(server, now); }, now,
       get_wall_time_ns()});
}

Task<> PlannerService::run_rounds() {
  while (true) {
    const TimePoint start_time = Clock::now();
    const uint64_t generation = state_machine_.get_database().counters.generation();
    const bool is_sync_site = consensus_.get_status().role == raft::Role::kLeader;
    if (state_machine_.is_isolated() || !is_sync_site) {
      // A member that is cut off cannot tell the servers' silence from its own.
      if (!state_machine_.is_isolated()) observe_cell();
      publish_status({});
    } else {
      co_await run_round();
    }
    co_await state_machine_.wait_until(
        [&] {
          return is_sync_site && state_machine_.get_database().counters.generation() != generation;
        },
        start_time + kMaxRoundInterval);
  }
}

Task<> PlannerService::run_round() {
  // A new sync site has yet to apply its log.
  if (const uint64_t term = consensus_.get_status().term; term != synchronized_term_) {
    if (co_await state_machine_.synchronize(Clock::now() + kWriteTimeout))
      synchronized_term_ = term;
    co_return;
  }
  const TimePoint start_time = Clock::now();
  Plan plan = plan_round();
  const Duration idle_time =
      std::max(kMinRoundInterval, kIdleTimeFactor * (Clock::now() - start_time));
  co_await commit_plan(std::move(plan));
  co_await state_machine_.get_loop().sleep_for(idle_time);
}

Plan PlannerService::plan_round() {
  const Database& database = state_machine_.get_database();
  const CellView cell = observe_cell();
  const std::vector<AssessedVolume>& volumes = deviations_.list_deviations(database, cell);
  pb::ServerStatus status = describe_protection(database, cell, volumes);
  add_metric(status, "cellfs_planner_steps_total", step_count_);
  publish_status(std::move(status));
  return plan_steps(database, cell, volumes, history_, Clock::now());
}

// An unknown outcome needs no retry: the next round plans from whatever was committed.
Task<> PlannerService::commit_plan(Plan plan) {
  // A member of an earlier release would exit at the command.
  if (get_common_rule_version(state_machine_.get_database()) < kPlannerRuleVersion) co_return;
  pb::ApplyPlan::Request request;
  request.mutable_steps()->Assign(plan.steps.begin(), plan.steps.end());
  const std::vector<pb::SpeedChange>& speed_changes = health_.get_speed_changes();
  request.mutable_speed_changes()->Assign(speed_changes.begin(), speed_changes.end());
  record_plan(plan, history_, Clock::now());
  if (request.ByteSizeLong() == 0) co_return;
  request.mutable_request_id()->set_client_id(generate_random_id());
  const auto reply = co_await service_.write<pb::ApplyPlan>(identity_, std::move(request),
                                                            Clock::now() + kWriteTimeout);
  if (reply) step_count_ += plan.steps.size();
  if (!reply && reply.error().code != ErrorCode::kBusy)
    log_warning("cannot commit {} planned steps: {}", plan.steps.size(), reply.error().message);
}

void PlannerService::publish_status(pb::ServerStatus status) {
  const std::lock_guard lock(mutex_);
  status_ = std::move(status);
}

void PlannerService::collect_status(pb::ServerStatus& status) const {
  const std::lock_guard lock(mutex_);
  status.MergeFrom(status_);
}

}  // namespace cellfs::location
