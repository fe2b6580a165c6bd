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

void HoldTable::renew_locks(VolumeId volume, const SessionKey& session, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  TimePoint& expiry = lock_expiries_[volume][session];
  expiry = std::max(expiry, now + kHoldDuration);
}

bool HoldTable::is_lock_holder_alive(VolumeId volume, const SessionKey& session, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  return now < lock_expiries_[volume].try_emplace(session, now + kHoldDuration).first->second;
}

void HoldTable::hold_orphan(ObjectKey orphan, const SessionKey& session, TimePoint expiry) {
  const std::scoped_lock lock(mutex_);
  orphan_expiries_[orphan][session] = expiry;
}

std::vector<ObjectKey> HoldTable::take_unheld_orphans(size_t max_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::vector<ObjectKey> orphans;
  for (auto& [orphan, expiries] : orphan_expiries_) {
    if (orphans.size() == max_count) break;
    erase_expired(expiries, now);
    if (expiries.empty()) orphans.push_back(orphan);
  }
  for (const ObjectKey orphan : orphans) orphan_expiries_.erase(orphan);
  return orphans;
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
  lock_expiries_.erase(volume);
  std::erase_if(orphan_expiries_, [&](const auto& entry) { return entry.first.volume == volume; });
}

void HoldTable::remove_expired_holds(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  erase_expired(release_expiries_, now);
  for (auto& [volume, expiries] : lock_expiries_)
    erase_expired(expiries, now - kDeadHolderRetention);
  std::erase_if(lock_expiries_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace cellfs::fileserver
