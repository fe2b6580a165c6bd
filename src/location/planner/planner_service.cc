#include "location/planner/planner_service.h"

#include "base/log.h"
#include "base/random.h"
#include "location/planner/protection_report.h"

namespace cellfs::location {
namespace {

constexpr Duration kRoundInterval = 50ms;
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
  CO_TRY(co_await replica_.synchronize(deadline));
  const CellView cell = observe_cell();
  pb::GetProtectionStatus::Reply reply;
  *reply.mutable_status() =
      summarize_protection(cell, deviations_.list_deviations(replica_.get_database(), cell));
  co_return reply;
}

CellView PlannerService::observe_cell() {
  // A member that is cut off cannot tell the servers' silence from its own.
  if (replica_.is_isolated()) health_ = {};
  const TimePoint now = Clock::now();
  return health_.observe_cell(
      {replica_.get_database(), service_.get_loads(),
       [&](const std::string& server) { return activity_.is_unresponsive(server, now); }, now,
       get_wall_time_ns()});
}

Task<> PlannerService::run_rounds() {
  uint64_t synchronized_term = 0;
  for (Duration delay = kRoundInterval;; co_await replica_.get_loop().sleep_for(delay)) {
    const TimePoint start_time = Clock::now();
    const CellView cell = observe_cell();
    const ConsensusStatus status = consensus_.get_status();
    delay = kRoundInterval;
    if (status.role != raft::Role::kLeader || replica_.is_isolated()) {
      publish_status({});
    } else if (synchronized_term != status.term) {
      if (co_await replica_.synchronize(start_time + kWriteTimeout)) synchronized_term = status.term;
    } else {
      Plan plan = plan_round(cell);
      delay = std::max(delay, kIdleTimeFactor * (Clock::now() - start_time));
      co_await commit_plan(std::move(plan));
    }
  }
}

Plan PlannerService::plan_round(const CellView& cell) {
  const Database& database = replica_.get_database();
  const std::vector<AssessedVolume> volumes = deviations_.list_deviations(database, cell);
  pb::ServerStatus status = describe_protection(database, summarize_protection(cell, volumes));
  add_metric(status, "cellfs_planner_steps_total", step_count_);
  publish_status(std::move(status));
  return plan_steps(cell, volumes, history_, Clock::now());
}

// An unknown outcome needs no retry: the next round plans from whatever was committed.
Task<> PlannerService::commit_plan(Plan plan) {
  // A member of an earlier release would exit at the command.
  if (get_common_rule_version(replica_.get_database()) < kPlannerRuleVersion) co_return;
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
