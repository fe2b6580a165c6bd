#include "fileserver/calls/callback_table.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

namespace cellfs::fileserver {
namespace {

// Change frequency is a leaky bucket, measured in time: each change adds kChangeWeight.
constexpr Duration kChangeWeight = 250ms;
constexpr Duration kVolatileLevel = (CallbackTable::kVolatileChangeCount - 1) * kChangeWeight;
constexpr Duration kMaxLevel = 2 * kVolatileLevel;

// A mount with open files renews its lease, so one whose lease has lapsed is idle or unreachable.
bool may_have_open_files(const Session& session, TimePoint now) {
  return session.tracks_names() &&
         session.has_valid_lease(now - CallbackTable::kMaxAbsenceDuration);
}

// Mounts that may have a file open without its callback.
class UnnotifiedMounts {
 public:
  void add_session(const Session& session, TimePoint now) {
    if (!session.tracks_names()) return;
    const SessionId id = session.get_key().session;
    sole_session_ = now >= expiry_ || sole_session_ == id ? std::optional(id) : std::nullopt;
    expiry_ = now + CallbackTable::kMaxAbsenceDuration;
  }

  bool has_other_than(const Session* session, TimePoint now) const {
    return now < expiry_ && (session == nullptr || sole_session_ != session->get_key().session);
  }

 private:
  TimePoint expiry_;
  std::optional<SessionId> sole_session_;
};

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
    has_callback = !invalidation.names().empty() && session->tracks_names() && now < tracking_end;
    invalidation.set_keeps_callback(has_callback);
    invalidation_sequence =
        session->issue_invalidation(std::move(invalidation), grant_sequence, now, notifies);
  }
};

struct CallbackTable::Entry {
  boost::container::small_vector<Holder, 1> holders;  // Sorted by session.
  TimePoint drain_time;                               // When the leaky bucket is empty.
  SessionId last_writer{};
  uint8_t last_writer_change_count = 0;
  bool is_withdrawn = false;
  uint16_t deletion_count = 0;
  UnnotifiedMounts unnotified_mounts;

  bool is_volatile(TimePoint now) const { return drain_time > now + kVolatileLevel; }
  bool is_unused(TimePoint now) const {
    return holders.empty() && drain_time <= now && !is_withdrawn && deletion_count == 0 &&
           !unnotified_mounts.has_other_than(nullptr, now);
  }

  // A session's own changes do not break its callback, so a sole writer may always have one.
  bool accepts_callback(const Grant& grant, bool is_contended, TimePoint now) const {
    const bool is_sole_writer = grant.session->get_key().session == last_writer &&
                                last_writer_change_count == kVolatileChangeCount;
    const bool is_unstable = is_contended || (is_volatile(now) && !is_sole_writer);
    return !is_withdrawn && (!is_unstable || grant.includes_volatile_objects);
  }

  void record_change(const Session* writer, bool broke_callback, TimePoint now) {
    const SessionId writer_id = writer != nullptr ? writer->get_key().session : SessionId{};
    if (std::exchange(last_writer, writer_id) != writer_id) last_writer_change_count = 0;
    if (last_writer_change_count < kVolatileChangeCount) ++last_writer_change_count;
    if (broke_callback || is_volatile(now)) {
      drain_time = std::min(std::max(drain_time, now) + kChangeWeight, now + kMaxLevel);
    }
  }
};

struct alignas(64) CallbackTable::Shard {
  std::mutex mutex;
  boost::unordered_flat_map<ObjectKey, Entry, ObjectKeyHash> entries;
  std::atomic<size_t> holder_count = 0;
};

CallbackTable::CallbackTable(const CallbackTableOptions& options)
    : shard_share_(std::max<size_t>(options.max_callback_count / options.shard_count, 1)),
      recovery_end_(options.recovery_end),
      shards_(options.shard_count) {}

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
                                 bool is_contended) {
  const std::shared_ptr<Session>& session = grant.session;
  if (!grant.allows_callbacks) {
    if (session) record_refusal(*session, key.volume, now);
    return false;
  }
  Shard& shard = get_shard(key);
  std::unique_lock lock(shard.mutex);
  Entry& entry = shard.entries[key];
  if (!entry.accepts_callback(grant, is_contended, now)) {
    entry.unnotified_mounts.add_session(*session, now);
    return false;
  }

  auto holder = std::ranges::lower_bound(entry.holders, session, {}, &Holder::session);
  if (holder == entry.holders.end() || holder->session != session) {
    if (holder_count_ >= shard_share_ * shards_.size()) {
      if (entry.is_unused(now)) shard.entries.erase(key);
      lock.unlock();
      record_refusal(*session, key.volume, now);
      return false;
    }
    holder = entry.holders.insert(holder, Holder{.session = session});
    ++shard.holder_count;
    ++holder_count_;
  }
  holder->has_callback = true;
  holder->may_read = may_read;
  holder->grant_sequence = std::max(holder->grant_sequence, grant.lease.invalidation_sequence());
  holder->tracking_end = TimePoint::max();
  return key.inode != kWholeVolume || session->add_volume_callback(key.volume);
}

CallbackTable::BreakResult CallbackTable::break_callbacks(ObjectKey key,
                                                          const pb::Invalidation& details,
                                                          const Session* writer,
                                                          const std::shared_ptr<Barrier>& barrier,
                                                          TimePoint now) {
  BreakResult result{.is_outstanding = await_recovery(barrier, now)};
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
    const bool learns_of_orphan = details.is_orphan() && holder.session->has_valid_lease(now);
    if (key.inode != kWholeVolume && !learns_of_orphan &&
        may_have_open_files(*holder.session, now)) {
      entry.unnotified_mounts.add_session(*holder.session, now);
    }
    ++result.invalidation_count;
  }
  if (result.invalidation_count > 0) invalidation_count_ += result.invalidation_count;
  if (key.inode != kWholeVolume && key.inode != kCurrentRelease) {
    entry.record_change(writer, result.invalidation_count > 0, now);
  }
  result.is_outstanding |= await_holders(shard, entry, barrier, now);
  if (entry.is_unused(now)) shard.entries.erase(iterator);
  return result;
}

bool CallbackTable::await_invalidations(ObjectKey key, const std::shared_ptr<Barrier>& barrier,
                                        TimePoint now) {
  const bool is_recovering = await_recovery(barrier, now);
  Shard& shard = get_shard(key);
  const std::scoped_lock lock(shard.mutex);
  const auto entry = shard.entries.find(key);
  return (entry != shard.entries.end() && await_holders(shard, entry->second, barrier, now)) ||
         is_recovering;
}

void CallbackTable::set_withdrawn(VolumeId volume, bool is_withdrawn) {
  const ObjectKey key{volume, kWholeVolume};
  Shard& shard = get_shard(key);
  const std::scoped_lock lock(shard.mutex);
  shard.entries[key].is_withdrawn = is_withdrawn;
}

bool CallbackTable::begin_deletion(ObjectKey file, const Session* writer, TimePoint now) {
  Shard& shard = get_shard(file);
  std::unique_lock lock(shard.mutex);
  Entry& entry = shard.entries[file];
  for (Holder& holder : entry.holders) {
    if (holder.session.get() == writer || !holder.session->tracks_names()) continue;
    if (may_have_open_files(*holder.session, now)) return false;
    // The mount could renew its lease before the commit, and open the file from its cache.
    if (holder.has_callback) holder.invalidate(make_invalidation(file, {}), now);
  }
  ++entry.deletion_count;
  lock.unlock();
  if (!has_unnotified_mount(file, writer, now)) return true;
  end_deletion(file, now);
  return false;
}

void CallbackTable::end_deletion(ObjectKey file, TimePoint now) {
  Shard& shard = get_shard(file);
  const std::scoped_lock lock(shard.mutex);
  Entry& entry = shard.entries.at(file);
  --entry.deletion_count;
  if (entry.is_unused(now)) shard.entries.erase(file);
}

bool CallbackTable::is_being_deleted(ObjectKey file) {
  Shard& shard = get_shard(file);
  const std::scoped_lock lock(shard.mutex);
  const auto entry = shard.entries.find(file);
  return entry != shard.entries.end() && entry->second.deletion_count > 0;
}

bool CallbackTable::has_unnotified_mount(ObjectKey file, const Session* writer, TimePoint now) {
  return std::ranges::any_of(std::array{file, ObjectKey{file.volume, kWholeVolume}},
                             [&](ObjectKey key) {
                               Shard& shard = get_shard(key);
                               const std::scoped_lock lock(shard.mutex);
                               const auto entry = shard.entries.find(key);
                               return entry != shard.entries.end() &&
                                      entry->second.unnotified_mounts.has_other_than(writer, now);
                             });
}

// Records it for the whole volume, because a refusal must not grow the table by an entry.
void CallbackTable::record_refusal(const Session& session, VolumeId volume, TimePoint now) {
  if (!session.tracks_names()) return;
  const ObjectKey key{volume, kWholeVolume};
  Shard& shard = get_shard(key);
  const std::scoped_lock lock(shard.mutex);
  shard.entries[key].unnotified_mounts.add_session(session, now);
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
                                  const std::shared_ptr<Barrier>& barrier, TimePoint now) {
  bool is_any_outstanding = false;
  for (Holder& holder : entry.holders) {
    uint64_t& sequence = holder.invalidation_sequence;
    if (sequence == 0) continue;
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

bool CallbackTable::await_recovery(const std::shared_ptr<Barrier>& barrier, TimePoint now) {
  if (now >= recovery_end_) return false;
  const std::scoped_lock lock(waiting_mutex_);
  if (barrier) {
    barrier->mark_expired();
    recovery_barriers_.push_back(barrier);
  }
  return true;
}

void CallbackTable::expire_barriers(TimePoint now) {
  std::vector<std::shared_ptr<Barrier>> released;  // Destroyed after the lock.
  std::set<std::shared_ptr<Session>> sessions;
  {
    const std::scoped_lock lock(waiting_mutex_);
    sessions.swap(awaited_sessions_);
    if (now >= recovery_end_) released.swap(recovery_barriers_);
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
