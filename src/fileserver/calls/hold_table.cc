#include "fileserver/calls/hold_table.h"

namespace cellfs::fileserver {
namespace {

// A dead lock holder that is forgotten can delay the next conflicting lock by one more hold.
constexpr Duration kDeadHolderRetention = 1h;

}  // namespace

void HoldTable::hold_locks(ObjectKey file, const SessionKey& session, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  lock_holds_[{file, session}] = {.expiry = now + kHoldDuration, .is_renewed = true};
}

void HoldTable::release_locks(ObjectKey file, const SessionKey& session) {
  const std::scoped_lock lock(mutex_);
  lock_holds_.erase({file, session});
}

bool HoldTable::renew_locks(ObjectKey file, const SessionKey& session, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  LockHold& hold = lock_holds_[{file, session}];
  if (hold.is_revoked || now >= hold.renewal_end) return false;
  hold.expiry = std::max(hold.expiry, now + kHoldDuration);
  hold.is_renewed = true;
  return true;
}

TimePoint HoldTable::get_hold_start(VolumeId volume, TimePoint service_start) const {
  const auto restart = restarts_.find(volume);
  return restart == restarts_.end() ? service_start : std::max(service_start, restart->second.time);
}

Duration HoldTable::get_inherited_duration(VolumeId volume, const SessionKey& session) const {
  const auto restart = restarts_.find(volume);
  if (restart == restarts_.end() || !restart->second.inherited_durations.contains(session))
    return {};
  return restart->second.inherited_durations.at(session);
}

bool HoldTable::is_lock_holder_alive(ObjectKey file, const SessionKey& session, TimePoint now,
                                     std::optional<TimePoint> service_start) {
  const std::scoped_lock lock(mutex_);
  const TimePoint start = get_hold_start(file.volume, service_start.value_or(now));
  const Duration duration = kHoldDuration - get_inherited_duration(file.volume, session);
  LockHold& hold = lock_holds_.try_emplace({file, session}, start + duration).first->second;
  if (service_start) {
    hold.expiry =
        std::max(hold.expiry, *service_start + (hold.is_renewed ? kHoldDuration : duration));
  }
  hold.is_revoked |= hold.expiry <= pauses_.subtract_pauses(now, kHoldDuration);
  return !hold.is_revoked;
}

std::vector<InodeId> HoldTable::list_foreign_holds(VolumeId volume,
                                                   const SessionKey& session) const {
  const std::scoped_lock lock(mutex_);
  std::vector<InodeId> files;
  for (auto entry = lock_holds_.lower_bound({{volume, InodeId{}}, {}});
       entry != lock_holds_.end() && entry->first.first.volume == volume; ++entry) {
    if (entry->first.second != session) files.push_back(entry->first.first.inode);
  }
  return files;
}

void HoldTable::record_volume_recall(VolumeId volume, const SessionKey& holder, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  volume_recall_times_[volume] = now;
  const auto hold = lock_holds_.find({{volume, InodeId{}}, holder});
  if (hold == lock_holds_.end()) return;
  hold->second.renewal_end = std::min(hold->second.renewal_end, now + kMaxRecalledRenewalDuration);
}

TimePoint HoldTable::find_volume_recall_time(VolumeId volume) const {
  const std::scoped_lock lock(mutex_);
  const auto time = volume_recall_times_.find(volume);
  return time == volume_recall_times_.end() ? TimePoint::min() : time->second;
}

std::vector<std::pair<ObjectKey, SessionKey>> HoldTable::list_lapsed_volume_holds(
    TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::pair<ObjectKey, SessionKey>> holds;
  for (auto entry = lock_holds_.begin(); entry != lock_holds_.end();) {
    const ObjectKey file = entry->first.first;
    if (file.inode != InodeId{}) {
      entry = lock_holds_.lower_bound({{VolumeId{std::to_underlying(file.volume) + 1}, {}}, {}});
      continue;
    }
    if (entry->second.expiry <= now) holds.push_back(entry->first);
    ++entry;
  }
  return holds;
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

UnrenewedDurations HoldTable::measure_unrenewed_durations(VolumeId volume,
                                                          std::set<SessionKey> holders,
                                                          TimePoint now,
                                                          TimePoint service_start) const {
  now = pauses_.subtract_pauses(now, kHoldDuration);
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, hold] : lock_holds_) {
    if (key.first.volume == volume && hold.is_renewed) holders.erase(key.second);
  }
  const Duration served_duration = std::max(now - get_hold_start(volume, service_start), {});
  UnrenewedDurations durations;
  for (const SessionKey& holder : holders) {
    durations[holder] =
        std::min(served_duration + get_inherited_duration(volume, holder), kHoldDuration);
  }
  return durations;
}

void HoldTable::forget_volume(VolumeId volume, TimePoint now,
                              UnrenewedDurations inherited_durations) {
  const std::scoped_lock lock(mutex_);
  restarts_[volume] = {now, std::move(inherited_durations)};
  std::erase_if(lock_holds_, [&](const auto& entry) { return entry.first.first.volume == volume; });
}

void HoldTable::extend_holds(VolumeId volume, Duration duration, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  restarts_[volume] = {.time = now};
  for (auto& [key, hold] : lock_holds_) {
    if (key.first.volume == volume)
      hold.expiry = std::min(hold.expiry + duration, now + kHoldDuration);
  }
}

void HoldTable::remove_expired_holds(TimePoint now) {
  now = pauses_.subtract_pauses(now, kHoldDuration);
  const std::scoped_lock lock(mutex_);
  std::erase_if(release_expiries_, [&](const auto& entry) { return entry.second <= now; });
  std::erase_if(volume_recall_times_,
                [&](const auto& entry) { return entry.second + kHoldDuration <= now; });
  std::erase_if(restarts_,
                [&](const auto& entry) { return entry.second.time + kHoldDuration <= now; });
  std::erase_if(lock_holds_, [&](const auto& entry) {
    return entry.second.expiry <= now - kDeadHolderRetention;
  });
}

}  // namespace cellfs::fileserver
