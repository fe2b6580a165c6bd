// Queues the commits of one volume for a second copy, and delays them until that copy has them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/limits.h"
#include "base/result.h"
#include "sched/disk_demand.h"

namespace cellfs::volume {

// A mirror starts asynchronous: commits complete when they are durable here. Once it is
// synchronous, they also wait for confirm_commits. They always complete in order. No I/O.
// Thread-safe; no callback runs under its lock. Create it with make_shared.
class CommitMirror : public std::enable_shared_from_this<CommitMirror> {
 public:
  using Callback = std::move_only_function<void(const Result<uint64_t>& position)>;

  struct Progress {
    bool has_backlog = false;
    bool has_caught_up = false;  // With the commits that completed before make_synchronous.
  };

  // An asynchronous mirror with a larger backlog fails.
  static constexpr size_t kMaxBacklogBytes = 64 * kMiB;
  static constexpr size_t kMaxLightBacklogBytes = 128 * kKiB;

  // `on_backlog` runs on any thread when the backlog stops being empty, when it grows and is not
  // heavy, and when the mirror fails. Mirrors to the same server have the same `id`.
  explicit CommitMirror(std::function<void()> on_backlog, sched::MirrorId id = 0)
      : on_backlog_(std::move(on_backlog)), id_(id) {}

  sched::MirrorId get_id() const { return id_; }

  // Called in the order of the transactions. `record` is a MirroredCommit, or empty if the other
  // copy needs none. Returns what the local sync must call instead of `on_done`.
  Callback add_commit(std::string record, Callback on_done, bool is_heavy = false);
  // The other copy cannot follow. Later commits of a synchronous mirror wait for detach.
  void mark_failed();
  bool has_failed() const;

  // The oldest unconfirmed records, until they reach `max_bytes`, and the sequence of the first.
  std::pair<uint64_t, std::vector<std::string>> copy_backlog(size_t max_bytes) const;
  uint64_t get_last_sequence() const;  // Of the newest record.
  // Whether it exceeds kMaxLightBacklogBytes or has a heavy record.
  bool is_backlog_heavy() const;
  // The records up to `sequence` are durable in the other copy.
  Progress confirm_commits(uint64_t sequence);

  void make_synchronous();
  // Whether it is synchronous, and the other copy has every commit that has completed.
  bool is_in_sync() const;
  // Stops mirroring. Without `is_acknowledgeable`, the outcome of the commits that were waiting
  // must be reported as unknown.
  void detach(bool is_acknowledgeable);
  // Whether it is detached, and every commit that is durable here has completed.
  bool is_drained() const;
  bool is_acknowledgeable() const;

 private:
  struct Waiter {
    uint64_t required_sequence = 0;
    Callback on_done;
    std::optional<Result<uint64_t>> position;
  };

  bool is_backlog_heavy_locked() const;
  void complete_waiters(std::unique_lock<std::mutex>& lock);

  const std::function<void()> on_backlog_;
  const sched::MirrorId id_;
  mutable std::mutex mutex_;
  std::deque<std::string> backlog_;  // Consecutive, from confirmed_sequence_ + 1.
  size_t backlog_bytes_ = 0;
  uint64_t confirmed_sequence_ = 0;
  uint64_t last_heavy_sequence_ = 0;
  std::optional<uint64_t> last_asynchronous_sequence_;
  std::deque<Waiter> waiters_;
  bool is_completing_ = false;
  bool has_failed_ = false;
  bool is_detached_ = false;
  bool is_acknowledgeable_ = true;
};

}  // namespace cellfs::volume
