#include "fileserver/calls/exclusive_leases.h"

#include <algorithm>
#include <set>
#include <vector>

namespace cellfs::fileserver {
namespace {

pb::LockMode get_lease_mode(const pb::LockHolder& holder) {
  const auto lease = std::ranges::find(holder.locks(), pb::LOCK_KIND_LEASE, &pb::FileLock::kind);
  return lease == holder.locks().end() ? pb::LOCK_MODE_UNLOCKED : lease->mode();
}

bool excludes_access(const pb::LockHolder& holder, FileAccess access) {
  switch (access) {
    case FileAccess::kChangeData:
      return get_lease_mode(holder) == pb::LOCK_MODE_EXCLUSIVE;
    case FileAccess::kLock:
      return get_lease_mode(holder) != pb::LOCK_MODE_UNLOCKED;
    case FileAccess::kFindLocks:
      return is_delegated(holder);
  }
  std::unreachable();
}

}  // namespace

// Acquiring a lease is a lock, so at most one other session has one.
LeaseCheck check_lease(pb::LockRecord& record, const SessionKey& caller, FileAccess access,
                       const LivenessCheck& is_alive) {
  const auto holder = std::ranges::find_if(record.holders(), [&](const pb::LockHolder& candidate) {
    return get_session_key(candidate) != caller && excludes_access(candidate, access);
  });
  if (holder == record.holders().end()) return {};
  const SessionKey key = get_session_key(*holder);
  if (is_alive(key)) return {.live_holder = key};
  remove_locks(record, key);
  return {.has_fenced_holder = true};
}

// A server of 0.6 ignores the flag, but recalls the lease before it grants another session a lock.
bool delegate_locks(pb::LockRecord& record, const SessionKey& caller) {
  if (record.holders_size() != 1 || get_session_key(record.holders(0)) != caller) return false;
  pb::LockHolder& holder = *record.mutable_holders(0);
  if (get_lease_mode(holder) == pb::LOCK_MODE_UNLOCKED) {
    pb::FileLock& lease = *holder.add_locks();
    lease.set_kind(pb::LOCK_KIND_LEASE);
    lease.set_mode(pb::LOCK_MODE_SHARED);
  }
  holder.set_is_delegated(true);
  return true;
}

bool is_delegated(const pb::LockHolder& holder) {
  return holder.is_delegated() && get_lease_mode(holder) != pb::LOCK_MODE_UNLOCKED;
}

bool has_delegation(const pb::LockRecord& record, const SessionKey& caller) {
  return std::ranges::any_of(record.holders(), [&](const pb::LockHolder& holder) {
    return get_session_key(holder) == caller && is_delegated(holder);
  });
}

bool may_write_back(const pb::LockRecord& record, const SessionKey& caller, uint64_t lock_token) {
  return std::ranges::any_of(record.holders(), [&](const pb::LockHolder& holder) {
    return get_session_key(holder) == caller && holder.token() == lock_token &&
           get_lease_mode(holder) == pb::LOCK_MODE_EXCLUSIVE;
  });
}

LeaseWaitGraph::Edge::Edge(LeaseWaitGraph& graph, VolumeId volume, const SessionKey& waiter,
                           const SessionKey& holder)
    : graph_(graph) {
  const std::scoped_lock lock(graph_.mutex_);
  position_ = graph_.holders_by_waiter_.insert({{volume, waiter}, holder});
}

LeaseWaitGraph::Edge::~Edge() {
  const std::scoped_lock lock(graph_.mutex_);
  graph_.holders_by_waiter_.erase(position_);
}

bool LeaseWaitGraph::Edge::is_in_cycle() const {
  const std::scoped_lock lock(graph_.mutex_);
  const auto [volume, waiter] = position_->first;
  std::set<SessionKey> reached_sessions;
  std::vector<SessionKey> unvisited_sessions = {position_->second};
  while (!unvisited_sessions.empty()) {
    auto [edge, end] = graph_.holders_by_waiter_.equal_range({volume, unvisited_sessions.back()});
    unvisited_sessions.pop_back();
    for (; edge != end; ++edge) {
      if (reached_sessions.insert(edge->second).second) unvisited_sessions.push_back(edge->second);
    }
  }
  return reached_sessions.contains(waiter);
}

}  // namespace cellfs::fileserver
