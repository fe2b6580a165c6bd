// What jobs and maintenance calls need from a volume's standby. Used only on the manager's loop.
#pragma once

#include <cstdint>

#include "base/ids.h"
#include "fileserver/standby/protocol.h"
#include "fileserver/volumes/synchronization.h"

namespace cellfs::fileserver {

struct LocalVolume;

class StandbyControl {
 public:
  virtual ~StandbyControl() = default;

  // Returns when `demand` is met, which for a volume without a standby is at once. It holds while
  // the guard exists. kCancelled once the job is not active, and kNoMajority at `deadline`.
  virtual Task<Result<ScopeGuard>> impose_demand(VolumeId id, uint64_t job_id, JobDemand demand,
                                                 TimePoint deadline) = 0;
  // kUnavailable unless a majority of the location servers answers, within a second, a call
  // that began after `start_time`.
  virtual Task<Result<>> confirm_majority(TimePoint start_time) = 0;
  // Returns once a majority has this server's current positions. It may wait indefinitely.
  virtual Task<Result<>> register_positions() = 0;
  // Evicts the standby of `term`, which is damaged, and fills it again with a full copy.
  virtual void discard_standby(VolumeId id, uint64_t term) = 0;
};

// Adds the remedy to the kNoSpace `error` of a copy that does not fit beside the standby.
inline Error explain_retained_standby(std::string_view volume_name, Error error) {
  error.message += fmt::format(
      "; the server keeps its out-of-sync standby until `cellfs volume remove-standby {}`",
      volume_name);
  return error;
}

}  // namespace cellfs::fileserver
