#pragma once

#include <set>

#include "location/reported_positions.h"
#include "location/state_machine.h"
#include "proto/standby.pb.h"

namespace cellfs::location {

// Refuses calls while the database may lack changes that file servers can return. A change would
// reuse their IDs and hide the rollback, and a linearizable read would omit them. Used only on the
// state machine's loop.
class RollbackGuard {
 public:
  // Unless the disk was current at the start, it first waits for a report from each file server.
  RollbackGuard(StateMachine& state_machine, const ReportedPositions& positions,
                raft::DiskState disk_state);

  // kBusy if `caller` must retry.
  Task<Result<>> check_call(const auth::Identity& caller, TimePoint deadline);
  // As check_call. If the members' disks may be rolled back, it first makes the database skip the
  // numbers that a server which is down may have seen.
  Task<Result<>> prepare_change(const auth::Identity& caller, TimePoint deadline);
  // Lets the standbys take over again whose primaries have reported since such a skip.
  Task<> confirm_reporting_servers(const auth::Identity& caller, TimePoint deadline);
  // The reply, if `request` has only takeovers that await that. They are repeated for as long as
  // the primary is down, and would displace the audit records.
  std::optional<pb::ProposeStandbyChanges::Reply> refuse_unconfirmed_takeovers(
      const auth::Identity& caller, const pb::ProposeStandbyChanges::Request& request) const;
  // As check_call, and kStale if the last vouch follows `vouch_generation` or returns are pending.
  // A retry of the same request, as after kBusy, would delay the caller's own returns.
  Task<Result<>> check_completions(const auth::Identity& caller, uint64_t vouch_generation,
                                   TimePoint deadline);
  // Call it for a member that recovers while there is no sync site. Two of them can hide a change
  // from this member too.
  void record_recovering_member(const std::string& name);
  // kUnavailable if a follower has seen a skipped generation, until the database has proceeded as
  // after a vouch. A reply would overwrite the follower's evidence.
  Result<> check_follower(uint64_t cell_incarnation, uint64_t generation);
  // One that the database has lost, if any server has shown such a position.
  pb::Freshness find_seen_position() const;

 private:
  std::vector<std::string> list_silent_servers() const;
  bool may_be_rolled_back_with_others() const;
  Task<Result<>> execute_skip(const pb::SkipLostNumbers::Request& request, uint64_t client_id,
                              TimePoint deadline);
  bool awaits_first_reports() const;
  bool awaits_all_returns() const;

  StateMachine& state_machine_;
  const ReportedPositions& positions_;
  const TimePoint report_deadline_;
  const bool is_disk_unproven_;
  bool needs_precaution_;
  TimePoint suspicion_time_ = Clock::now();  // An older report does not exclude a loss.
  bool has_seen_recovery_ = false;
  uint64_t precaution_client_id_;  // Concurrent calls share one command.
  std::set<std::string> recovering_members_;
  pb::Freshness follower_position_;
};

}  // namespace cellfs::location
