// Delays a volume's acknowledgements while a client may cache it under a lease that this process
// did not grant, or while its standby catches up after a planned change. No I/O: time is an
// argument. Thread-safe. No barrier is released under its lock.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "fileserver/calls/lease_record.h"
#include "fileserver/calls/session.h"

namespace cellfs::fileserver {

class RecoveryHold {
 public:
  // Call it before the lease's volumes are served.
  void add_lease(InheritedLease lease);
  // The client has discarded everything that it cached in holder.epoch.
  void check_in(const LeaseHolder& holder);
  // Ends the leases of unknown clients on `volume` alone, which another server granted.
  void end_server_leases(VolumeId volume);
  void expire_leases(TimePoint now);

  void begin_catch_up(VolumeId volume);
  void end_catch_up(VolumeId volume);

  // Holds `barrier` until every lease on `volume` and its catch-up have ended. Returns whether
  // there is either. `barrier` may be null.
  bool hold_for_volume(VolumeId volume, const std::shared_ptr<Barrier>& barrier, TimePoint now);
  // Holds `barrier` until the last lease would have expired without any check-in.
  bool hold_until_expiry(const std::shared_ptr<Barrier>& barrier, TimePoint now);

 private:
  using Barriers = std::vector<std::shared_ptr<Barrier>>;
  using Leases = std::multimap<TimePoint, InheritedLease>;  // By expiry.

  struct HeldVolume {
    size_t lease_count = 0;
    Barriers barriers;
  };

  void end_lease(Leases::iterator entry, Barriers& released);  // Requires mutex_.

  // These spare most mutations the mutex.
  std::atomic<TimePoint> last_expiry_;
  std::atomic<bool> has_catch_ups_ = false;

  std::mutex mutex_;
  Leases leases_;
  std::map<LeaseHolder, Leases::iterator> leases_by_holder_;
  size_t any_volume_lease_count_ = 0;
  std::map<VolumeId, HeldVolume> volumes_;
  Barriers expiry_barriers_;
  std::map<VolumeId, Barriers> catch_ups_;
};

}  // namespace cellfs::fileserver
