#include "mount/lock_state.h"

#include <algorithm>

namespace cellfs::mount {
namespace {

constexpr uint64_t kUnboundedEnd = UINT64_MAX;

uint64_t get_end(const LockChange& change) { return get_range(change.lock).end; }

LockChange copy_with_range(LockChange change, uint64_t start, uint64_t end) {
  change.lock.set_offset(start);
  change.lock.set_length(end == kUnboundedEnd ? 0 : end - start);
  return change;
}

LockChange make_unlock(LockChange change) {
  change.lock.set_mode(pb::LOCK_MODE_UNLOCKED);
  return change;
}

}  // namespace

pb::FileLock make_lock(pb::LockKind kind, pb::LockMode mode, uint64_t owner) {
  pb::FileLock lock;
  lock.set_kind(kind);
  lock.set_mode(mode);
  lock.set_owner(owner);
  return lock;
}

ByteRange get_range(const pb::FileLock& lock) {
  return {lock.offset(), lock.length() == 0 ? kUnboundedEnd : lock.offset() + lock.length()};
}

std::vector<LockChange> HeldLocks::apply_change(const LockChange& change) {
  const std::pair owner(change.lock.kind(), change.lock.owner());
  Ranges& ranges = ranges_by_owner_[owner];
  const uint64_t start = change.lock.offset();
  const uint64_t end = get_end(change);
  std::vector<LockChange> undo;
  uint64_t undo_end = start;

  auto next = ranges.lower_bound(start);
  if (next != ranges.begin() && get_end(std::prev(next)->second) > start) --next;
  while (next != ranges.end() && next->first < end) {
    const auto [held_start, held] = *next;
    const uint64_t held_end = get_end(held);
    next = ranges.erase(next);
    if (held_start < start) ranges[held_start] = copy_with_range(held, held_start, start);
    if (held_end > end) ranges[end] = copy_with_range(held, end, held_end);
    if (held_start > undo_end) {
      undo.push_back(copy_with_range(make_unlock(change), undo_end, held_start));
    }
    undo_end = std::min(held_end, end);
    undo.push_back(copy_with_range(held, std::max(held_start, start), undo_end));
  }
  if (undo_end < end) undo.push_back(copy_with_range(make_unlock(change), undo_end, end));

  if (change.lock.mode() != pb::LOCK_MODE_UNLOCKED) ranges[start] = change;
  if (ranges.empty()) ranges_by_owner_.erase(owner);
  return undo;
}

size_t HeldLocks::count_locks() const {
  size_t count = 0;
  for (const auto& [owner, ranges] : ranges_by_owner_) count += ranges.size();
  return count;
}

std::vector<pb::FileLock> HeldLocks::list_program_locks() const {
  std::vector<pb::FileLock> locks;
  for (const auto& [owner, ranges] : ranges_by_owner_) {
    if (owner.first == pb::LOCK_KIND_MAPPING) continue;
    for (const auto& [offset, held] : ranges) {
      pb::FileLock* last = offset == ranges.begin()->first ? nullptr : &locks.back();
      if (last != nullptr && last->mode() == held.lock.mode() && get_range(*last).end == offset) {
        *last = copy_with_range(held, last->offset(), get_end(held)).lock;
      } else {
        locks.push_back(held.lock);
      }
    }
  }
  return locks;
}

std::optional<pb::FileLock> HeldLocks::find_conflict(const pb::FileLock& lock) const {
  for (pb::FileLock& held : list_program_locks()) {
    if (held.kind() == lock.kind() && held.owner() != lock.owner() &&
        (held.mode() == pb::LOCK_MODE_EXCLUSIVE || lock.mode() == pb::LOCK_MODE_EXCLUSIVE) &&
        get_range(held).overlaps(get_range(lock))) {
      return std::move(held);
    }
  }
  return std::nullopt;
}

bool HeldLocks::has_locks(pb::LockKind kind, uint64_t owner) const {
  return ranges_by_owner_.contains({kind, owner});
}

std::vector<uint64_t> HeldLocks::list_range_owners() const {
  std::vector<uint64_t> owners;
  for (const auto& [key, ranges] : ranges_by_owner_) {
    if (key.first == pb::LOCK_KIND_RANGE) owners.push_back(key.second);
  }
  return owners;
}

bool HeldLocks::has_exclusive_lock() const {
  for (const auto& [owner, ranges] : ranges_by_owner_) {
    if (owner.first == pb::LOCK_KIND_MAPPING) continue;
    for (const auto& [offset, held] : ranges) {
      if (held.lock.mode() == pb::LOCK_MODE_EXCLUSIVE) return true;
    }
  }
  return false;
}

bool HeldLocks::has_exclusive_range(const std::function<bool(const LockChange&)>& predicate) const {
  for (const auto& [owner, ranges] : ranges_by_owner_) {
    if (owner.first != pb::LOCK_KIND_RANGE) continue;
    for (const auto& [offset, held] : ranges) {
      if (held.lock.mode() == pb::LOCK_MODE_EXCLUSIVE && predicate(held)) return true;
    }
  }
  return false;
}

bool HeldLocks::ends_exclusive_lock(const pb::FileLock& lock) const {
  const auto ranges = ranges_by_owner_.find({lock.kind(), lock.owner()});
  return ranges != ranges_by_owner_.end() &&
         std::ranges::any_of(ranges->second, [&](const auto& entry) {
           const pb::FileLock& held = entry.second.lock;
           return held.mode() == pb::LOCK_MODE_EXCLUSIVE &&
                  get_range(held).overlaps(get_range(lock));
         });
}

std::vector<LockChange> HeldLocks::list_unlocks(uint64_t handle_id) const {
  std::vector<LockChange> unlocks;
  for (const auto& [owner, ranges] : ranges_by_owner_) {
    // One unlock covers each run of this handle's ranges.
    bool extends_run = false;
    for (const auto& [offset, held] : ranges) {
      if (held.handle_id != handle_id) {
        extends_run = false;
      } else if (std::exchange(extends_run, true)) {
        LockChange& run = unlocks.back();
        run = copy_with_range(run, run.lock.offset(), get_end(held));
      } else {
        unlocks.push_back(make_unlock(held));
      }
    }
  }
  return unlocks;
}

}  // namespace cellfs::mount
