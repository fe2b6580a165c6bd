#include "fileserver/calls/lease_horizon.h"

#include <algorithm>

#include "base/mapped_value.h"

namespace cellfs::fileserver {
namespace {

// The horizon advances in steps, so that most calls only read its cache line.
constexpr Duration kStep = 50ms;

}  // namespace

Result<LeaseHorizon> LeaseHorizon::open(const Path& path) {
  TRY_ASSIGN(auto horizon, map_value<std::atomic<TimePoint>>(path));
  return LeaseHorizon(std::move(horizon));
}

TimePoint LeaseHorizon::recover(bool may_inherit_leases, Duration lease_duration, TimePoint now) {
  TimePoint horizon = *horizon_;
  if (horizon == TimePoint() && may_inherit_leases) horizon = TimePoint::max();
  // The clock starts at boot, and leases from before a reboot end at most one lease after that.
  recovery_end_ = std::clamp(horizon, TimePoint(lease_duration), now + lease_duration);
  *horizon_ = recovery_end_;
  return recovery_end_;
}

void LeaseHorizon::extend(TimePoint lease_expiry) {
  TimePoint horizon = *horizon_;
  while (horizon < lease_expiry &&
         !horizon_->compare_exchange_weak(horizon, lease_expiry + kStep)) {
  }
}

void LeaseHorizon::inherit(TimePoint lease_expiry) {
  *inherited_end_ = std::max(inherited_end_->load(), lease_expiry);
  extend(lease_expiry);
}

void LeaseHorizon::retract() {
  *horizon_ = recovery_end_;
  extend(*inherited_end_);
}

}  // namespace cellfs::fileserver
