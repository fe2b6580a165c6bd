// The server's rules for LOCK_KIND_LEASE. No I/O. See docs/internals/consistency.md.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "fileserver/calls/lock_record.h"

namespace cellfs::fileserver {

enum class FileAccess : uint8_t {
  kChangeData,  // Waits for an exclusive lease.
  kLock,        // Waits for any lease.
  kFindLocks,   // Waits for a delegation, whose holder's stored locks are out of date.
};

struct LeaseCheck {
  std::optional<SessionKey> live_holder;  // The access must wait until it returns its lease.
  bool has_fenced_holder = false;         // An expired holder has lost its locks in the record.
};

LeaseCheck check_lease(pb::LockRecord& record, const SessionKey& caller, FileAccess access,
                       const LivenessCheck& is_alive);

// Delegates the file's locks to `caller` if it is their only holder. Returns whether it did.
bool delegate_locks(pb::LockRecord& record, const SessionKey& caller);
bool is_delegated(const pb::LockHolder& holder);
bool has_delegation(const pb::LockRecord& record, const SessionKey& caller);

// Whether `caller` holds the lease exclusively, under `lock_token`.
bool may_write_back(const pb::LockRecord& record, const SessionKey& caller, uint64_t lock_token);

// Whose changes of data wait for whose lease. A holder stores its writes before it returns a lease,
// so a cycle in this graph would be a deadlock. Thread-safe.
class LeaseWaitGraph {
  using Edges = std::multimap<std::pair<VolumeId, SessionKey>, SessionKey>;

 public:
  // In the graph during its lifetime.
  class Edge {
   public:
    Edge(LeaseWaitGraph& graph, VolumeId volume, const SessionKey& waiter,
         const SessionKey& holder);
    Edge(const Edge&) = delete;
    ~Edge();

    bool is_in_cycle() const;

   private:
    LeaseWaitGraph& graph_;
    Edges::iterator position_;
  };

 private:
  std::mutex mutex_;
  Edges holders_by_waiter_;
};

}  // namespace cellfs::fileserver
