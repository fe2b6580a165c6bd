#include "fileserver/calls/lease_horizon.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

namespace cellfs::fileserver {
namespace {

// The horizon advances in steps, so that most calls only read its cache line.
constexpr Duration kStep = 50ms;

}  // namespace

Result<std::unique_ptr<LeaseHorizon>> LeaseHorizon::open(const Path& path) {
  TRY_ASSIGN(const File file, File::open(path, O_RDWR | O_CREAT));
  if (const int error = posix_fallocate(file.get_descriptor(), 0, sizeof(TimePoint))) {
    return make_system_error(error, "cannot allocate " + path.string());
  }
  void* address = mmap(nullptr, sizeof(TimePoint), PROT_READ | PROT_WRITE, MAP_SHARED,
                       file.get_descriptor(), 0);
  if (address == MAP_FAILED) return make_system_error(errno, "cannot map " + path.string());
  return std::unique_ptr<LeaseHorizon>(
      new LeaseHorizon(static_cast<std::atomic<TimePoint>*>(address)));
}

LeaseHorizon::~LeaseHorizon() { munmap(horizon_, sizeof(TimePoint)); }

TimePoint LeaseHorizon::recover(bool has_existing_volumes, Duration lease_duration, TimePoint now) {
  TimePoint horizon = *horizon_;
  if (horizon == TimePoint() && has_existing_volumes) horizon = TimePoint::max();
  // The clock starts at boot, and leases from before a reboot end at most one lease after that.
  horizon = std::clamp(horizon, TimePoint(lease_duration), now + lease_duration);
  *horizon_ = horizon;
  return horizon;
}

void LeaseHorizon::extend(TimePoint lease_expiry) {
  TimePoint horizon = *horizon_;
  while (horizon < lease_expiry &&
         !horizon_->compare_exchange_weak(horizon, lease_expiry + kStep)) {
  }
}

}  // namespace cellfs::fileserver
