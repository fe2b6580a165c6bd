// The locks that this mount holds on one open file. No I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "client/waiter.h"
#include "mount/byte_range.h"
#include "mount/lock_waiters.h"
#include "proto/file.pb.h"

namespace cellfs::mount {

// Of the exclusive mapping lock. A shared one belongs to a handle: see lmdb_readers.h.
inline constexpr uint64_t kMappingOwner = 0;

// Of the whole file.
pb::FileLock make_lock(pb::LockKind kind, pb::LockMode mode, uint64_t owner);

ByteRange get_range(const pb::FileLock& lock);

// A lock or an unlock, and the handle through which it is made.
struct LockChange {
  pb::FileLock lock;
  uint64_t handle_id = 0;
};

class HeldLocks {
 public:
  // Returns the changes that undo `change`.
  std::vector<LockChange> apply_change(const LockChange& change);

  bool is_empty() const { return ranges_by_owner_.empty(); }
  bool has_locks(pb::LockKind kind) const;
  bool has_locks(pb::LockKind kind, uint64_t owner) const;
  bool has_exclusive_lock() const;  // The mapping lock does not count.
  std::vector<ByteRange> list_exclusive_ranges() const;
  // The unlocks of exactly those bytes that were last locked through the handle.
  std::vector<LockChange> list_unlocks(uint64_t handle_id) const;

 private:
  using Ranges = std::map<uint64_t, LockChange>;  // By offset. Disjoint, and never empty.

  std::map<std::pair<pb::LockKind, uint64_t>, Ranges> ranges_by_owner_;
};

struct LockState {
  // The server has freed the file's locks. Returns whether I/O can continue, because that was only
  // the mapping lock, which no program has asked for, and no mapped page has depended on it.
  bool handle_loss();

  HeldLocks held;
  LockWaiter::Queues waiters;
  size_t mapping_handle_count = 0;
  // Both last until the mapping lock is released.
  bool has_mapped_writes = false;
  bool is_mapping_lock_lost = false;
  // Changes go to the server one at a time, in the order of their requests.
  std::optional<client::SharedResult> last_change;
};

}  // namespace cellfs::mount
