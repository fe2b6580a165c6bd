// The rules of all kinds of locks on one file. Pure functions.
#pragma once

#include <functional>
#include <optional>

#include "base/result.h"
#include "fileserver/calls/session.h"
#include "proto/file_records.pb.h"

namespace cellfs::fileserver {

inline constexpr size_t kMaxLockCountPerFile = 4096;

using LivenessCheck = std::function<bool(const SessionKey&)>;

SessionKey get_session_key(const pb::LockHolder& holder);

// Passes on the error of `value`.
Result<pb::LockRecord> parse_lock_record(const Result<std::string>& value);

Result<> validate_lock(const pb::FileLock& lock);

// Returns a lock of a live session that prevents `caller` from acquiring `lock`.
std::optional<pb::FileLock> find_lock_conflict(const pb::LockRecord& record,
                                               const SessionKey& caller, const pb::FileLock& lock,
                                               const LivenessCheck& is_alive);

// Locks, converts or unlocks a range. A dead session whose lock conflicts loses all its locks on
// the file. If `caller` had no lock, its token becomes `new_token`. After an error, discard
// `record`.
Result<> apply_lock(pb::LockRecord& record, const SessionKey& caller, const pb::FileLock& lock,
                    uint64_t new_token, const LivenessCheck& is_alive);

void remove_locks(pb::LockRecord& record, const SessionKey& caller);

// Returns 0 if `caller` has no lock.
uint64_t get_lock_token(const pb::LockRecord& record, const SessionKey& caller);

}  // namespace cellfs::fileserver
