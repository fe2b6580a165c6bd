#include "fileserver/calls/hold_table.h"

namespace cellfs::fileserver {
namespace {

// A dead lock holder that is forgotten delays the next conflicting lock by one more hold.
constexpr Duration kDeadHolderRetention = 1h;

template <typename Key>
void erase_expired(std::map<Key, TimePoint>& expiries, TimePoint time) {
  std::erase_if(expiries, [&](const auto& entry) { return entry.second <= time; });
}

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

bool HoldTable::is_lock_holder_alive(ObjectKey file, const SessionKey& session, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  LockHold& hold = lock_holds_.try_emplace({file, session}, now + kHoldDuration).first->second;
  hold.is_revoked |= hold.expiry <= now;
  return !hold.is_revoked;
}

void HoldTable::add_orphan(ObjectKey orphan, const SessionKey& session, TimePoint expiry) {
  const std::scoped_lock lock(mutex_);
  orphan_expiries_[orphan][session] = expiry;
}

bool HoldTable::adopt_orphan(ObjectKey orphan, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  return orphan_expiries_.insert({orphan, {{kUnknownSession, now + kHoldDuration}}}).second;
}

void HoldTable::renew_orphan(ObjectKey orphan, const SessionKey& session, TimePoint expiry) {
  const std::scoped_lock lock(mutex_);
  const auto entry = orphan_expiries_.find(orphan);
  if (entry != orphan_expiries_.end()) entry->second[session] = expiry;
}

void HoldTable::forget_orphan(ObjectKey orphan) {
  const std::scoped_lock lock(mutex_);
  orphan_expiries_.erase(orphan);
}

std::vector<ObjectKey> HoldTable::take_unheld_orphans(size_t max_count, TimePoint now,
                                                      VolumeId first_volume) {
  const std::scoped_lock lock(mutex_);
  std::vector<ObjectKey> orphans;
  for (auto& [orphan, expiries] : std::ranges::subrange(
           orphan_expiries_.lower_bound({first_volume}), orphan_expiries_.end())) {
    if (orphans.size() == max_count ||
        (!orphans.empty() && orphans.front().volume != orphan.volume))
      break;
    erase_expired(expiries, now);
    if (expiries.empty()) orphans.push_back(orphan);
  }
  for (const ObjectKey orphan : orphans) orphan_expiries_.erase(orphan);
  return orphans;
}

void HoldTable::start_grace_period(VolumeId volume, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  last_volume_grace_end_ = volume_grace_ends_[volume] = now + kHoldDuration;
}

Duration HoldTable::get_remaining_grace(VolumeId volume, TimePoint now) const {
  if (now >= last_volume_grace_end_.load()) return 0s;
  const std::scoped_lock lock(mutex_);
  const auto end = volume_grace_ends_.find(volume);
  return end == volume_grace_ends_.end() ? Duration{} : std::max(end->second, now) - now;
}

void HoldTable::hold_release(VolumeId volume, uint64_t release, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  release_expiries_[{volume, release}] = now + kHoldDuration;
}

std::vector<uint64_t> HoldTable::list_held_releases(VolumeId volume, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  std::vector<uint64_t> releases;
  for (auto entry = release_expiries_.lower_bound({volume, 0});
       entry != release_expiries_.end() && entry->first.first == volume; ++entry) {
    if (now < entry->second) releases.push_back(entry->first.second);
  }
  return releases;
}

void HoldTable::forget_volume(VolumeId volume) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(lock_holds_, [&](const auto& entry) { return entry.first.first.volume == volume; });
  std::erase_if(orphan_expiries_, [&](const auto& entry) { return entry.first.volume == volume; });
}

void HoldTable::remove_expired_holds(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  erase_expired(release_expiries_, now);
  erase_expired(volume_grace_ends_, now);
  std::erase_if(lock_holds_, [&](const auto& entry) {
    return entry.second.expiry <= now - kDeadHolderRetention;
  });
}

}  // namespace cellfs::fileserver
