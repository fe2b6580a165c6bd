#pragma once

#include <vector>

#include "stream/stream.h"
#include "volume/reader.h"
#include "volume/transaction.h"

namespace cellfs {
class EventLoop;
}

namespace cellfs::volume {

// Sequences and watermarks belong to the session, across all volumes. A result is kept until the
// watermark passes it, or the session is idle for kRequestRetention and retention_end_ns is past.
struct RequestId {
  SessionId session{};
  uint64_t sequence = 0;
  uint64_t watermark = 0;
  PrincipalId user{};  // Whose limit the retained result counts against.
  int64_t retention_end_ns = 0;
};

struct Commit {
  std::string result;         // What the body returned.
  bool is_duplicate = false;  // The body did not run, and `result` is that of the first execution.
  uint64_t position = 0;      // The partition's durable position.
  uint64_t logged_bytes = 0;
  VolumeInfo info;
};

struct Mutation {
  // A sequence below the session's watermark fails with kOutcomeUnknown. Errors are not recorded.
  std::optional<RequestId> request;

  // Runs with no other transaction of the volume, on the calling thread or any other. It first runs
  // from memory; if that misses, it must return the kWouldBlock, and runs again on a worker thread.
  // It must not block or wait for another mutation. An error discards its changes.
  std::move_only_function<Result<std::string>(Transaction&)> body;

  // Runs once, on any thread, possibly inside mutate, and must not block. By then the change is
  // durable and every Reader sees it; no Reader sees it before it is durable. An error of the body
  // is also reported only once the state that caused it is visible. A failed sync is
  // kOutcomeUnknown.
  std::move_only_function<void(Result<Commit>)> on_done;

  // The body takes too long for an event loop, so it runs only on a worker thread, and once.
  bool is_long_running = false;
  // Charged for the logged bytes. While checkpoints lag, the heaviest users get kBusy.
  std::optional<PrincipalId> user;
  bool is_heavy = false;  // Other volumes' light commits overtake it in a mirror.
  // Optional. Takes the work that follows the sync off the log's thread, for this commit and for
  // those that the volume makes while it is pending. It must run until those have completed.
  EventLoop* completion_loop = nullptr;
  // Optional. Runs before on_done, when this disk has done its part and a mirror may still delay
  // it.
  std::move_only_function<void(uint64_t logged_bytes)> on_mirror_wait;
};

// A read-write volume, a read-only copy or a staging area. Thread-safe. It and its pins may outlive
// the Partition, but only to be destroyed.
class Volume {
 public:
  explicit Volume(std::shared_ptr<VolumeState> state) : state_(std::move(state)) {}

  // These never block. Mutations that are submitted together share a sync, across volumes too.
  VolumeInfo get_info() const;  // The durable state.
  Reader get_reader(ReadMode mode, SnapshotId snapshot = kLiveView) const;
  void mutate(Mutation mutation) const;
  Result<SnapshotPin> pin_snapshot(SnapshotId snapshot) const;  // kStale if it no longer exists.

  // The rest block.
  Result<> mutate_and_wait(const TransactionHook& body) const;
  Result<SnapshotPin> create_snapshot() const;  // Without a label.
  Result<std::vector<InodeId>> list_orphans() const;
  Result<pb::VolumeRecords> list_records() const;  // Without request results and the audit log.
  // Those with first_id <= ID < end_id.
  Result<pb::VolumeRecords> list_records(RecordTable table, uint64_t first_id,
                                         uint64_t end_id) const;
  // All durable records and request results, for Transaction::import_records on a move's target.
  Result<pb::VolumeRecords> export_records() const;
  // The change stream from `base` (0: empty) to `snapshot`. The source pins both. Only reading it
  // blocks.
  Result<std::unique_ptr<stream::RecordSource>> open_difference(SnapshotId base,
                                                                SnapshotId snapshot) const;
  // The inodes above `after` that differ between two snapshots, ascending. The list is complete if
  // it is shorter than `max_count`. Recent results are cached.
  Result<std::vector<InodeId>> list_changed_inodes(SnapshotId base, SnapshotId snapshot,
                                                   InodeId after, size_t max_count,
                                                   ReadMode mode = ReadMode::kBlocking) const;

  VolumeState& get_state() const { return *state_; }  // For src/volume only.

 private:
  std::shared_ptr<VolumeState> state_;
};

using VolumePtr = std::shared_ptr<Volume>;

}  // namespace cellfs::volume
