#include "fileserver/calls/hold_table.h"

namespace cellfs::fileserver {
namespace {

// A dead lock holder that is forgotten can delay the next conflicting lock by one more hold.
constexpr Duration kDeadHolderRetention = 1h;

}  // namespace

void HoldTable::hold_locks(ObjectKey file, const SessionKey& session, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  lock_holds_[{file, session}] = {now + kHoldDuration};
}

void HoldTable::release_locks(ObjectKey file, const SessionKey& session) {
  const std::scoped_lock lock(mutex_);
  lock_holds_.erase({file, session});
}

bool HoldTable::renew_locks(ObjectKey file, const SessionKey& session, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  LockHold& hold = lock_holds_[{file, session}];
  if (!hold.is_revoked) hold.expiry = std::max(hold.expiry, now + kHoldDuration);
  return !hold.is_revoked;
}

bool HoldTable::is_lock_holder_alive(ObjectKey file, const SessionKey& session, TimePoint now,
                                     std::optional<TimePoint> service_start) {
  const std::scoped_lock lock(mutex_);
  TimePoint start = service_start.value_or(now);
  if (const auto entry = forget_times_.find(file.volume); entry != forget_times_.end())
    start = std::max(start, entry->second);
  LockHold& hold = lock_holds_.try_emplace({file, session}, start + kHoldDuration).first->second;
  if (service_start) hold.expiry = std::max(hold.expiry, *service_start + kHoldDuration);
  hold.is_revoked |= hold.expiry <= pauses_.subtract_pauses(now, kHoldDuration);
  return !hold.is_revoked;
}

void HoldTable::hold_release(VolumeId volume, uint64_t release, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  release_expiries_[{volume, release}] = now + kHoldDuration;
}

std::vector<uint64_t> HoldTable::list_held_releases(VolumeId volume, TimePoint now) const {
  now = pauses_.subtract_pauses(now, kHoldDuration);
  const std::scoped_lock lock(mutex_);
  std::vector<uint64_t> releases;
  for (auto entry = release_expiries_.lower_bound({volume, 0});
       entry != release_expiries_.end() && entry->first.first == volume; ++entry) {
    if (now < entry->second) releases.push_back(entry->first.second);
  }
  return releases;
}

void HoldTable::forget_volume(VolumeId volume, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  forget_times_[volume] = now;
  std::erase_if(lock_holds_, [&](const auto& entry) { return entry.first.first.volume == volume; });
}

void HoldTable::remove_expired_holds(TimePoint now) {
  now = pauses_.subtract_pauses(now, kHoldDuration);
  const std::scoped_lock lock(mutex_);
  std::erase_if(release_expiries_, [&](const auto& entry) { return entry.second <= now; });
  std::erase_if(forget_times_,
                [&](const auto& entry) { return entry.second + kHoldDuration <= now; });
  std::erase_if(lock_holds_, [&](const auto& entry) {
    return entry.second.expiry <= now - kDeadHolderRetention;
  });
}

}  // namespace cellfs::fileserver
