// The locks that this mount holds on one open file. No I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "client/waiter.h"
#include "mount/byte_range.h"
#include "mount/lock_waiters.h"
#include "proto/file.pb.h"

namespace cellfs::mount {

// Of the exclusive mapping lock. A shared one belongs to a handle: see lmdb_files.h.
inline constexpr uint64_t kMappingOwner = 0;

// Of the whole file.
pb::FileLock make_lock(pb::LockKind kind, pb::LockMode mode, uint64_t owner);

ByteRange get_range(const pb::FileLock& lock);

// A lock or an unlock, and the handle through which it is made.
struct LockChange {
  pb::FileLock lock;
  uint64_t handle_id = 0;
};

// All but the lease.
class HeldLocks {
 public:
  // Returns the changes that undo `change`.
  std::vector<LockChange> apply_change(const LockChange& change);

  bool is_empty() const { return ranges_by_owner_.empty(); }
  size_t count_locks() const;
  std::vector<pb::FileLock> list_program_locks() const;  // All but mapping locks.
  // Another owner's lock that prevents `lock`, joined with its neighbors of the same mode.
  std::optional<pb::FileLock> find_conflict(const pb::FileLock& lock) const;
  bool has_locks(pb::LockKind kind, uint64_t owner) const;
  std::vector<uint64_t> list_range_owners() const;
  bool has_exclusive_lock() const;  // A mapping lock does not count.
  bool has_exclusive_range(const std::function<bool(const LockChange&)>& predicate) const;
  // Whether `lock`, an unlock or a downgrade, overlaps an exclusive lock of its owner.
  bool ends_exclusive_lock(const pb::FileLock& lock) const;
  // The unlocks of exactly those bytes that were last locked through the handle.
  std::vector<LockChange> list_unlocks(uint64_t handle_id) const;

 private:
  using Ranges = std::map<uint64_t, LockChange>;  // By offset. Disjoint, and never empty.

  std::map<std::pair<pb::LockKind, uint64_t>, Ranges> ranges_by_owner_;
};

struct LockState {
  // Without any, I/O continues after the server has freed the file's locks.
  bool has_program_locks() const { return !held.is_empty() || !unlock_undo.empty(); }

  HeldLocks held;
  // Of the unlock in progress. The server may still have a lock that has left `held`.
  std::vector<LockChange> unlock_undo;
  std::vector<pb::FileLock> locks_at_delegation;  // The server keeps these until the transfer.
  LockWaiter::Queues waiters;
  // Changes go to the server one at a time, in the order of their requests.
  std::optional<client::SharedResult> last_change;
};

}  // namespace cellfs::mount
