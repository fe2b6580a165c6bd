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

 private:
  bool awaits_first_reports() const;

  Replica& replica_;
  const ReportedPositions& positions_;
  const TimePoint report_deadline_;
};

}  // namespace cellfs::location
