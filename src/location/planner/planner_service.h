// Runs the planner while this member is the sync site, and reports what it has yet to repair.
#pragma once

#include <mutex>

#include "location/database_service.h"
#include "location/planner/health_tracker.h"
#include "location/planner/planner.h"

namespace cellfs::location {

// Its coroutines run on the state machine's loop.
class PlannerService {
 public:
  PlannerService(Consensus& consensus, StateMachine& state_machine, DatabaseService& service,
                 ServerActivity& activity, auth::Identity identity)
      : consensus_(consensus),
        state_machine_(state_machine),
        service_(service),
        activity_(activity),
        identity_(std::move(identity)) {}

  void add_handlers(rpc::Server& server);
  // Never returns.
  Task<> run_rounds();
  // Thread-safe.
  void collect_status(pb::ServerStatus& status) const;

 private:
  CellView observe_cell();
  Task<> run_round();
  Plan plan_round();
  Task<> commit_plan(Plan plan);
  Task<Reply<pb::GetProtectionStatus>> get_protection_status(TimePoint deadline);
  void publish_status(pb::ServerStatus status);

  Consensus& consensus_;
  StateMachine& state_machine_;
  DatabaseService& service_;
  ServerActivity& activity_;
  auth::Identity identity_;
  HealthTracker health_;
  DeviationIndex deviations_;
  AttemptHistory history_;
  uint64_t synchronized_term_ = 0;
  uint64_t step_count_ = 0;

  mutable std::mutex mutex_;
  pb::ServerStatus status_;  // Empty unless this member is the sync site.
};

}  // namespace cellfs::location
