#include "fileserver/calls/max_lease_expiry.h"

#include <algorithm>

#include "base/mapped_value.h"

namespace cellfs::fileserver {
namespace {

// The maximum advances in steps, so that most calls only read its cache line.
constexpr Duration kStep = 50ms;

}  // namespace

Result<MaxLeaseExpiry> MaxLeaseExpiry::open(const Path& path) {
  TRY_ASSIGN(auto expiry, map_value<std::atomic<TimePoint>>(path));
  return MaxLeaseExpiry(std::move(expiry));
}

TimePoint MaxLeaseExpiry::recover(bool may_inherit_leases, Duration lease_duration, TimePoint now) {
  TimePoint expiry = *expiry_;
  if (expiry == TimePoint() && may_inherit_leases) expiry = TimePoint::max();
  // The clock starts at boot, and leases from before a reboot end at most one lease after that.
  recovery_end_ = std::clamp(expiry, TimePoint(lease_duration), now + lease_duration);
  *expiry_ = recovery_end_;
  return recovery_end_;
}

void MaxLeaseExpiry::extend(TimePoint lease_expiry) {
  TimePoint expiry = *expiry_;
  while (expiry < lease_expiry && !expiry_->compare_exchange_weak(expiry, lease_expiry + kStep)) {
  }
}

void MaxLeaseExpiry::inherit(TimePoint lease_expiry) {
  *inherited_end_ = std::max(inherited_end_->load(), lease_expiry);
  extend(lease_expiry);
}

void MaxLeaseExpiry::retract() {
  *expiry_ = recovery_end_;
  extend(*inherited_end_);
}

}  // namespace cellfs::fileserver
