#pragma once

#include "location/replica.h"
#include "location/reported_positions.h"

namespace cellfs::location {

// Refuses calls while the database may lack changes that file servers can return. A change would
// reuse their IDs and hide the rollback, and a linearizable read would omit them. Used only on the
// replica's loop.
class RollbackGuard {
 public:
  // With `is_disk_unproven`, it first waits for a report from each file server.
  RollbackGuard(Replica& replica, const ReportedPositions& positions, bool is_disk_unproven);

  // kBusy if `caller` must retry.
  Task<Result<>> check_call(const auth::Identity& caller, TimePoint deadline);
  // As check_call, and kStale if the last vouch follows `vouch_generation` or returns are pending.
  // A retry of the same request, as after kBusy, would delay the caller's own returns.
  Task<Result<>> check_completions(const auth::Identity& caller, uint64_t vouch_generation,
                                   TimePoint deadline);

 private:
  bool awaits_first_reports() const;
  bool awaits_all_returns() const;

  Replica& replica_;
  const ReportedPositions& positions_;
  const TimePoint report_deadline_;
};

}  // namespace cellfs::location
