#include "fileserver/calls/callback_table.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

namespace cellfs::fileserver {
namespace {

// Callbacks that a client waits for may exceed the table's size by this fraction.
constexpr size_t kReserveDivisor = 8;

struct ObjectKeyHash {
  size_t operator()(ObjectKey key) const {
    return boost::hash_value(std::pair(key.volume, key.inode));
  }
};

pb::Invalidation make_invalidation(ObjectKey key, pb::Invalidation details) {
  details.set_volume_id(std::to_underlying(key.volume));
  if (key.inode == kCurrentRelease) {
    details.set_kind(pb::VIEW_KIND_RELEASE);
  } else {
    details.set_inode(std::to_underlying(key.inode));
    details.set_allows_deferral(key.inode != kWholeVolume);
  }
  return details;
}

}  // namespace

// A session that has the callback, or an invalidation of it that may be outstanding, or both.
struct CallbackTable::Holder {
  std::shared_ptr<Session> session;
  uint64_t invalidation_sequence = 0;  // 0: none is outstanding.
  TimePoint tracking_end = TimePoint::max();
  uint64_t grant_sequence = 0;
  bool has_callback = false;
  bool may_read = false;

  void invalidate(pb::Invalidation invalidation, TimePoint now, bool notifies = true) {
    if (!may_read) invalidation.clear_names();
    tracking_end = std::min(tracking_end, now + kNameTrackingDuration);
    const bool is_directory = invalidation.keeps_callback() || !invalidation.names().empty();
    has_callback = is_directory && may_read && session->tracks_names() && now < tracking_end;
    invalidation.set_keeps_callback(has_callback);
    invalidation_sequence =
        session->issue_invalidation(std::move(invalidation), grant_sequence, now, notifies);
  }
};

struct CallbackTable::Entry {
  boost::container::small_vector<Holder, 1> holders;  // Sorted by session.
  ChangeHistory history;
  bool is_withdrawn = false;

  bool is_unused(TimePoint now) const {
    return holders.empty() && history.is_empty(now) && !is_withdrawn;
  }
};

struct alignas(64) CallbackTable::Shard {
  std::mutex mutex;
  boost::unordered_flat_map<ObjectKey, Entry, ObjectKeyHash> entries;
  std::atomic<size_t> holder_count = 0;
};

CallbackTable::CallbackTable(const CallbackTableOptions& options)
    : shard_share_(std::max<size_t>(options.max_callback_count / options.shard_count, 1)),
      shards_(options.shard_count) {
  recovery_hold_.add_lease({.expiry = options.recovery_end});
}

CallbackTable::~CallbackTable() = default;

CallbackTable::Grant CallbackTable::begin_call(std::shared_ptr<Session> session, VolumeId volume,
                                               TimePoint now,
                                               const std::function<bool()>& is_authorized) {
  Session::Sample sample = session->begin_call(volume, now);
  Grant grant{std::move(session), std::move(sample.lease), sample.accepts_callbacks};
  if (!sample.has_volume_callback) {
    grant.allows_callbacks =
        is_authorized() && add_callback(grant, {volume, kWholeVolume}, false, now);
  }
  return grant;
}

bool CallbackTable::add_callback(const Grant& grant, ObjectKey key, bool may_read, TimePoint now,
                                 Duration time_since_change) {
  if (!grant.allows_callbacks) return false;
  const std::shared_ptr<Session>& session = grant.session;
  // A mount that has only asked for the root has nothing below it to lose.
  if (key.inode > kRootInode && key.inode != kCurrentRelease) session->record_use(key.volume, now);
  Shard& shard = get_shard(key);
  const std::scoped_lock lock(shard.mutex);
  Entry& entry = shard.entries[key];
  auto holder = std::ranges::lower_bound(entry.holders, session, {}, &Holder::session);
  const bool is_new_holder = holder == entry.holders.end() || holder->session != session;
  size_t capacity = shard_share_ * shards_.size();
  if (grant.request.is_required || key.inode == kWholeVolume)
    capacity += capacity / kReserveDivisor;
  const bool has_capacity = !is_new_holder || holder_count_ < capacity;
  if (entry.is_withdrawn || !has_capacity ||
      !should_grant_callback(session->get_key().session, grant.request, entry.history,
                             time_since_change, now)) {
    if (entry.is_unused(now)) shard.entries.erase(key);
    return false;
  }

  if (is_new_holder) {
    holder = entry.holders.insert(holder, Holder{.session = session});
    ++shard.holder_count;
    ++holder_count_;
  }
  if (grant.request.is_required) session->mark_callback_required();
  holder->has_callback = true;
  holder->may_read = may_read;
  holder->grant_sequence = std::max(holder->grant_sequence, grant.lease.invalidation_sequence());
  holder->tracking_end = TimePoint::max();
  return key.inode != kWholeVolume || session->add_volume_callback(key.volume, now);
}

CallbackTable::BreakResult CallbackTable::break_callbacks(ObjectKey key,
                                                          const pb::Invalidation& details,
                                                          const Session* writer,
                                                          const std::shared_ptr<Barrier>& barrier,
                                                          TimePoint now, bool awaits_writer) {
  BreakResult result{.is_outstanding = await_recovery(key, barrier, now)};
  Shard& shard = get_shard(key);
  const std::scoped_lock lock(shard.mutex);
  const auto iterator = shard.entries.find(key);
  if (iterator == shard.entries.end()) return result;

  Entry& entry = iterator->second;
  const bool notifies =
      key.inode != kCurrentRelease || entry.holders.size() <= kMaxNotifiedReaderCount;
  for (Holder& holder : entry.holders) {
    if (!holder.has_callback || holder.session.get() == writer || holder.session->is_ended())
      continue;
    holder.invalidate(make_invalidation(key, details), now, notifies);
    ++result.invalidation_count;
  }
  if (result.invalidation_count > 0) invalidation_count_ += result.invalidation_count;
  if (key.inode != kWholeVolume && key.inode != kCurrentRelease) {
    entry.history.record_change(writer != nullptr ? writer->get_key().session : SessionId{},
                                result.invalidation_count > 0, now);
  }
  result.is_outstanding |=
      await_holders(shard, entry, barrier, now, awaits_writer ? nullptr : writer);
  if (entry.is_unused(now)) shard.entries.erase(iterator);
  return result;
}

bool CallbackTable::await_invalidations(ObjectKey key, const std::shared_ptr<Barrier>& barrier,
                                        TimePoint now) {
  const bool is_recovering = await_recovery(key, barrier, now);
  Shard& shard = get_shard(key);
  const std::scoped_lock lock(shard.mutex);
  const auto entry = shard.entries.find(key);
  return (entry != shard.entries.end() && await_holders(shard, entry->second, barrier, now)) ||
         is_recovering;
}

TimePoint CallbackTable::find_last_use(VolumeId volume, const Session* ignored_session) {
  const ObjectKey key{volume, kWholeVolume};
  Shard& shard = get_shard(key);
  const std::scoped_lock lock(shard.mutex);
  TimePoint use_time = TimePoint::min();
  const auto entry = shard.entries.find(key);
  if (entry == shard.entries.end()) return use_time;
  for (const Holder& holder : entry->second.holders) {
    if (holder.session.get() != ignored_session && !holder.session->is_ended())
      use_time = std::max(use_time, holder.session->get_use_time(volume));
  }
  return use_time;
}

void CallbackTable::set_withdrawn(VolumeId volume, bool is_withdrawn) {
  const ObjectKey key{volume, kWholeVolume};
  Shard& shard = get_shard(key);
  const std::scoped_lock lock(shard.mutex);
  shard.entries[key].is_withdrawn = is_withdrawn;
}

void CallbackTable::advance_time(TimePoint now) {
  expire_barriers(now);
  const size_t high_watermark = shard_share_ - shard_share_ / 16;
  const auto is_over_share = [&](const Shard& shard) {
    return shard.holder_count >= high_watermark && holder_count_ >= high_watermark * shards_.size();
  };
  const Shard* swept_shard = &shards_[next_swept_index_++ % shards_.size()];
  for (Shard& shard : shards_) {
    if (&shard != swept_shard && !is_over_share(shard)) continue;
    const std::scoped_lock lock(shard.mutex);
    remove_unused_entries(shard, now);
    if (is_over_share(shard)) evict_callbacks(shard, now);
  }
}

size_t CallbackTable::get_callback_count() const { return holder_count_; }

CallbackTable::Shard& CallbackTable::get_shard(ObjectKey key) {
  return shards_[ObjectKeyHash()(key) % shards_.size()];
}

// Also removes the holders that have neither the callback nor an outstanding invalidation.
bool CallbackTable::await_holders(Shard& shard, Entry& entry,
                                  const std::shared_ptr<Barrier>& barrier, TimePoint now,
                                  const Session* ignored_session) {
  bool is_any_outstanding = false;
  for (Holder& holder : entry.holders) {
    uint64_t& sequence = holder.invalidation_sequence;
    if (sequence == 0 || holder.session.get() == ignored_session) continue;
    if (!(barrier ? holder.session->hold_barrier(sequence, barrier, now)
                  : holder.session->is_outstanding(sequence, now))) {
      sequence = 0;
      continue;
    }
    is_any_outstanding = true;
    if (barrier) {
      const std::scoped_lock lock(waiting_mutex_);
      awaited_sessions_.insert(holder.session);
    }
  }
  const auto removed = std::ranges::remove_if(entry.holders, [](const Holder& holder) {
    return holder.invalidation_sequence == 0 &&
           (!holder.has_callback || holder.session->is_ended());
  });
  if (removed.empty()) return is_any_outstanding;
  shard.holder_count -= removed.size();
  holder_count_ -= removed.size();
  entry.holders.erase(removed.begin(), removed.end());
  return is_any_outstanding;
}

// The readers of a release are not recorded, so no check-in accounts for them.
bool CallbackTable::await_recovery(ObjectKey key, const std::shared_ptr<Barrier>& barrier,
                                   TimePoint now) {
  return key.inode == kCurrentRelease ? recovery_hold_.hold_until_expiry(barrier, now)
                                      : recovery_hold_.hold_for_volume(key.volume, barrier, now);
}

void CallbackTable::expire_barriers(TimePoint now) {
  recovery_hold_.expire_leases(now);
  std::set<std::shared_ptr<Session>> sessions;
  {
    const std::scoped_lock lock(waiting_mutex_);
    sessions.swap(awaited_sessions_);
  }
  std::erase_if(sessions, [&](const auto& session) { return !session->expire_barriers(now); });
  const std::scoped_lock lock(waiting_mutex_);
  awaited_sessions_.merge(sessions);
}

void CallbackTable::remove_unused_entries(Shard& shard, TimePoint now) {
  for (auto& [key, entry] : shard.entries) await_holders(shard, entry, nullptr, now);
  boost::unordered::erase_if(shard.entries,
                             [&](const auto& entry) { return entry.second.is_unused(now); });
}

// Takes callbacks only from users who have at least an equal share, so that a user who scans a
// large tree does not flush the others' caches.
void CallbackTable::evict_callbacks(Shard& shard, TimePoint now) {
  boost::unordered_flat_map<PrincipalId, size_t> counts_by_user;
  size_t callback_count = 0;
  for (const auto& [key, entry] : shard.entries) {
    for (const Holder& holder : entry.holders) {
      if (!holder.has_callback) continue;
      ++counts_by_user[holder.session->get_key().user];
      ++callback_count;
    }
  }
  const size_t low_watermark = shard_share_ * 7 / 8;
  for (auto& [key, entry] : shard.entries) {
    for (Holder& holder : entry.holders) {
      if (callback_count <= low_watermark) return;
      if (!holder.has_callback) continue;
      size_t& user_count = counts_by_user[holder.session->get_key().user];
      // Ending the callback on a whole volume would end those on all its inodes.
      if (key.inode == kWholeVolume || user_count <= low_watermark / counts_by_user.size() ||
          holder.session->is_congested(now)) {
        continue;
      }
      holder.invalidate(make_invalidation(key, {}), now);
      --user_count;
      --callback_count;
      ++eviction_count_;
    }
  }
}

}  // namespace cellfs::fileserver
