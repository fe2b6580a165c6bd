#include "fileserver/calls/recovery_hold.h"

#include <algorithm>
#include <iterator>

namespace cellfs::fileserver {

void RecoveryHold::add_lease(InheritedLease lease) {
  const std::scoped_lock lock(mutex_);
  const TimePoint expiry = lease.expiry;
  last_expiry_ = std::max(last_expiry_.load(), expiry);
  if (lease.volumes) {
    for (const VolumeId volume : *lease.volumes) ++volumes_[volume].lease_count;
  } else {
    ++any_volume_lease_count_;
  }
  const auto entry = leases_.emplace(expiry, std::move(lease));
  if (const auto& holder = entry->second.holder) leases_by_holder_[*holder] = entry;
}

void RecoveryHold::check_in(const LeaseHolder& holder) {
  Barriers released;  // Destroyed after the lock.
  const std::scoped_lock lock(mutex_);
  if (const auto entry = leases_by_holder_.find(holder); entry != leases_by_holder_.end())
    end_lease(entry->second, released);
}

void RecoveryHold::end_server_leases(VolumeId volume) {
  Barriers released;  // Destroyed after the lock.
  const std::scoped_lock lock(mutex_);
  const std::vector volumes = {volume};
  for (auto next = leases_.begin(); next != leases_.end();) {
    const auto entry = next++;
    if (!entry->second.holder && entry->second.volumes == volumes) end_lease(entry, released);
  }
}

void RecoveryHold::expire_leases(TimePoint now) {
  Barriers released;  // Destroyed after the lock.
  const std::scoped_lock lock(mutex_);
  if (now >= last_expiry_.load()) released.swap(expiry_barriers_);
  while (!leases_.empty() && leases_.begin()->first <= now) end_lease(leases_.begin(), released);
  for (const std::shared_ptr<Barrier>& barrier : released) barrier->mark_expired();
}

void RecoveryHold::begin_catch_up(VolumeId volume) {
  const std::scoped_lock lock(mutex_);
  catch_ups_.try_emplace(volume);
  has_catch_ups_ = true;
}

void RecoveryHold::end_catch_up(VolumeId volume) {
  decltype(catch_ups_)::node_type released;  // Destroyed after the lock.
  const std::scoped_lock lock(mutex_);
  released = catch_ups_.extract(volume);
  has_catch_ups_ = !catch_ups_.empty();
}

bool RecoveryHold::hold_for_volume(VolumeId volume, const std::shared_ptr<Barrier>& barrier,
                                   TimePoint now) {
  const bool has_leases = now < last_expiry_.load();
  if (!has_leases && !has_catch_ups_) return false;
  const std::scoped_lock lock(mutex_);
  const auto catch_up = catch_ups_.find(volume);
  const bool is_catching_up = catch_up != catch_ups_.end();
  if (is_catching_up && barrier) catch_up->second.push_back(barrier);
  if (!has_leases || (any_volume_lease_count_ == 0 && !volumes_.contains(volume)))
    return is_catching_up;
  if (barrier) volumes_[volume].barriers.push_back(barrier);
  return true;
}

bool RecoveryHold::hold_until_expiry(const std::shared_ptr<Barrier>& barrier, TimePoint now) {
  if (now >= last_expiry_.load()) return false;
  const std::scoped_lock lock(mutex_);
  if (barrier) expiry_barriers_.push_back(barrier);
  return true;
}

void RecoveryHold::end_lease(Leases::iterator entry, Barriers& released) {
  const InheritedLease lease = std::move(leases_.extract(entry).mapped());
  if (lease.holder) leases_by_holder_.erase(*lease.holder);
  const auto release_if_unleased = [&](auto volume) {
    if (any_volume_lease_count_ > 0 || volume->second.lease_count > 0) return;
    std::ranges::move(volume->second.barriers, std::back_inserter(released));
    volumes_.erase(volume);
  };
  if (lease.volumes) {
    for (const VolumeId id : *lease.volumes) {
      const auto volume = volumes_.find(id);
      --volume->second.lease_count;
      release_if_unleased(volume);
    }
  } else if (--any_volume_lease_count_ == 0) {
    for (auto volume = volumes_.begin(); volume != volumes_.end();) release_if_unleased(volume++);
  }
}

}  // namespace cellfs::fileserver
