// The time at which the last lease on a read-write volume that has no LeaseRecord expires, kept in
// a runtime file. After a crash, the next process holds all acknowledgements until then.
#pragma once

#include <atomic>
#include <memory>

#include "base/clock.h"
#include "base/file.h"

namespace cellfs::fileserver {

// Thread-safe. The file is mapped, so that an update is one store that survives the process.
class MaxLeaseExpiry {
 public:
  static Result<MaxLeaseExpiry> open(const Path& path);

  // Returns when the leases of earlier processes have certainly expired. Call it once, before
  // extend.
  TimePoint recover(bool may_inherit_leases, Duration lease_duration, TimePoint now);
  // Call it before the reply that grants the lease is sent.
  void extend(TimePoint lease_expiry);
  // Like extend, for the leases of another server. retract does not undo it.
  void inherit(TimePoint lease_expiry);
  // Undoes every extend. The leases of earlier processes still count.
  void retract();

 private:
  explicit MaxLeaseExpiry(std::shared_ptr<std::atomic<TimePoint>> expiry)
      : expiry_(std::move(expiry)) {}

  std::shared_ptr<std::atomic<TimePoint>> expiry_;  // Zero in a new file.
  TimePoint recovery_end_;
  std::unique_ptr<std::atomic<TimePoint>> inherited_end_ =
      std::make_unique<std::atomic<TimePoint>>();
};

}  // namespace cellfs::fileserver
