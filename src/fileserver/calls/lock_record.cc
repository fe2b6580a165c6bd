#include "fileserver/calls/lock_record.h"

#include <algorithm>

namespace cellfs::fileserver {
namespace {

constexpr uint64_t kUnboundedEnd = UINT64_MAX;

uint64_t get_end(const pb::FileLock& lock) {
  return lock.length() == 0 ? kUnboundedEnd : lock.offset() + lock.length();
}

pb::FileLock copy_with_range(pb::FileLock lock, uint64_t start, uint64_t end) {
  lock.DiscardUnknownFields();
  lock.set_offset(start);
  lock.set_length(end == kUnboundedEnd ? 0 : end - start);
  return lock;
}

bool is_overlapping(const pb::FileLock& left, const pb::FileLock& right) {
  return left.offset() < get_end(right) && right.offset() < get_end(left);
}

// One lease does not conflict with another, which check_lease recalls instead.
bool can_conflict(const pb::FileLock& held, const pb::FileLock& lock, bool is_same_session) {
  if (held.kind() == lock.kind())
    return lock.kind() != pb::LOCK_KIND_LEASE && !(is_same_session && held.owner() == lock.owner());
  const auto permits_mapping = [](pb::LockKind kind) {
    return kind == pb::LOCK_KIND_MAPPING || kind == pb::LOCK_KIND_LEASE;
  };
  return !is_same_session && permits_mapping(held.kind()) && permits_mapping(lock.kind());
}

const pb::FileLock* find_holder_conflict(const pb::LockHolder& holder, const SessionKey& caller,
                                         const pb::FileLock& lock) {
  if (lock.mode() == pb::LOCK_MODE_UNLOCKED) return nullptr;
  const bool is_caller = get_session_key(holder) == caller;
  for (const pb::FileLock& held : holder.locks()) {
    if (can_conflict(held, lock, is_caller) &&
        (held.mode() == pb::LOCK_MODE_EXCLUSIVE || lock.mode() == pb::LOCK_MODE_EXCLUSIVE) &&
        is_overlapping(held, lock)) {
      return &held;
    }
  }
  return nullptr;
}

// Cuts the range out of the owner's locks, and merges it with those of the same mode that it
// touches.
void replace_range(pb::LockHolder& holder, const pb::FileLock& lock) {
  google::protobuf::RepeatedPtrField<pb::FileLock> locks;
  uint64_t start = lock.offset();
  uint64_t end = get_end(lock);
  for (pb::FileLock& held : *holder.mutable_locks()) {
    if (held.kind() != lock.kind() || held.owner() != lock.owner() ||
        held.offset() > get_end(lock) || get_end(held) < lock.offset()) {
      locks.Add(std::move(held));
    } else if (held.mode() == lock.mode()) {
      start = std::min(start, held.offset());
      end = std::max(end, get_end(held));
    } else {
      if (held.offset() < lock.offset())
        locks.Add(copy_with_range(held, held.offset(), lock.offset()));
      if (get_end(held) > get_end(lock))
        locks.Add(copy_with_range(held, get_end(lock), get_end(held)));
    }
  }
  if (lock.mode() != pb::LOCK_MODE_UNLOCKED) locks.Add(copy_with_range(lock, start, end));
  holder.mutable_locks()->Swap(&locks);
}

template <typename Predicate>
void erase_holders(pb::LockRecord& record, Predicate predicate) {
  auto& holders = *record.mutable_holders();
  holders.erase(std::remove_if(holders.begin(), holders.end(), predicate), holders.end());
}

pb::LockHolder& find_or_add_holder(pb::LockRecord& record, const SessionKey& key, uint64_t token) {
  for (pb::LockHolder& holder : *record.mutable_holders()) {
    if (get_session_key(holder) == key) return holder;
  }
  pb::LockHolder& holder = *record.add_holders();
  holder.set_session(std::to_underlying(key.session));
  holder.set_user(std::to_underlying(key.user));
  holder.set_token(token);
  return holder;
}

}  // namespace

SessionKey get_session_key(const pb::LockHolder& holder) {
  return {SessionId{holder.session()}, PrincipalId{holder.user()}};
}

Result<pb::LockRecord> parse_lock_record(const Result<std::string>& value) {
  if (!value) return std::unexpected(value.error());
  pb::LockRecord record;
  if (!record.ParseFromString(*value))
    return make_error(ErrorCode::kCorrupt, "malformed lock record");
  return record;
}

Result<> validate_lock(const pb::FileLock& lock) {
  if (!pb::LockKind_IsValid(lock.kind()) || !pb::LockMode_IsValid(lock.mode())) {
    return make_error(ErrorCode::kInvalidArgument, "unknown lock kind {} or mode {}",
                      static_cast<int>(lock.kind()), static_cast<int>(lock.mode()));
  }
  if (lock.kind() == pb::LOCK_KIND_LEASE &&
      (lock.owner() != 0 || lock.offset() != 0 || lock.length() != 0)) {
    return make_error(ErrorCode::kInvalidArgument, "a lease needs owner, offset and length 0");
  }
  if (lock.length() >= kUnboundedEnd - lock.offset()) {
    return make_error(ErrorCode::kInvalidArgument, "lock offset {} plus length {} overflows",
                      lock.offset(), lock.length());
  }
  return {};
}

std::optional<pb::FileLock> find_lock_conflict(const pb::LockRecord& record,
                                               const SessionKey& caller, const pb::FileLock& lock,
                                               const LivenessCheck& is_alive) {
  for (const pb::LockHolder& holder : record.holders()) {
    const pb::FileLock* held = find_holder_conflict(holder, caller, lock);
    if (held == nullptr) continue;
    if (get_session_key(holder) == caller) return *held;
    if (!is_alive(get_session_key(holder))) continue;
    pb::FileLock conflict = *held;
    conflict.clear_owner();
    conflict.clear_process_id();
    return conflict;
  }
  return std::nullopt;
}

Result<> apply_lock(pb::LockRecord& record, const SessionKey& caller, const pb::FileLock& lock,
                    uint64_t new_token, const LivenessCheck& is_alive) {
  TRY(validate_lock(lock));
  if (const auto conflict = find_lock_conflict(record, caller, lock, is_alive)) {
    return make_error(ErrorCode::kLocked, "another owner has a lock at offset {}",
                      conflict->offset());
  }
  erase_holders(record, [&](const pb::LockHolder& holder) {
    return find_holder_conflict(holder, caller, lock) != nullptr;
  });
  pb::LockHolder& own_holder = find_or_add_holder(record, caller, new_token);
  replace_range(own_holder, lock);
  if (lock.kind() == pb::LOCK_KIND_LEASE && lock.mode() == pb::LOCK_MODE_UNLOCKED)
    own_holder.clear_is_delegated();
  erase_holders(record, [](const pb::LockHolder& holder) { return holder.locks().empty(); });

  size_t lock_count = 0;
  for (const pb::LockHolder& holder : record.holders()) lock_count += holder.locks_size();
  if (lock_count > kMaxLockCountPerFile) {
    return make_error(ErrorCode::kTooLarge, "a file can have at most {} locks",
                      kMaxLockCountPerFile);
  }
  return {};
}

void remove_locks(pb::LockRecord& record, const SessionKey& caller) {
  erase_holders(record,
                [&](const pb::LockHolder& holder) { return get_session_key(holder) == caller; });
}

uint64_t get_lock_token(const pb::LockRecord& record, const SessionKey& caller) {
  for (const pb::LockHolder& holder : record.holders()) {
    if (get_session_key(holder) == caller) return holder.token();
  }
  return 0;
}

}  // namespace cellfs::fileserver
