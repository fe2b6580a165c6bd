// The changes of one volume that are not yet durable, and their division into batches. No I/O: time
// is an argument.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/write_behind_limits.h"
#include "client/write_behind/change.h"

namespace cellfs::client {

// An index counts all changes since the log's creation.
class ChangeLog {
 public:
  // How long a change waits for others to share its batch.
  static constexpr Duration kBatchDelay = 20ms;
  static constexpr size_t kMaxSentBatchCount = 16;

  struct Batch {
    uint64_t first_index = 0;
    pb::ApplyChanges::Request request;
  };

  struct Loss {
    std::vector<Change> changes;
    Error error;
  };

  // The log must be empty.
  void start_lease(uint64_t lease_token);
  // Returns null if the last change has absorbed it. A pointer is valid until pop_change.
  const Change* append_change(Change change, TimePoint now);
  // The changes so far no longer wait for kBatchDelay.
  void request_flush() { flush_index_ = get_end_index(); }

  std::optional<Batch> take_batch(TimePoint now);
  // When take_batch can have a new result without another event.
  TimePoint get_wake_time() const;
  // After a failure, no further batch is taken, and the later ones cannot succeed.
  void finish_batch(uint64_t first_index, Result<> result, TimePoint now);
  // Precedes finish_batch if the server has applied only the first `applied_count` changes. Leaves
  // those in `batch`, and returns the others, which count as sent.
  Batch split_batch(Batch& batch, int applied_count);
  // The first change, if its batch has succeeded.
  const Change* find_stored_change() const;
  void pop_change();
  // After a failure, once all batches are finished and the stored changes popped: empties the log.
  std::optional<Loss> take_loss();

  const Change& get_change(uint64_t index) const { return changes_[index - first_index_]; }
  uint64_t get_first_index() const { return first_index_; }
  uint64_t get_end_index() const { return first_index_ + changes_.size(); }
  bool is_empty() const { return changes_.empty(); }
  bool is_full() const;
  size_t get_byte_count() const { return byte_count_; }
  uint64_t get_quota_byte_count() const { return quota_byte_count_; }
  uint64_t get_creation_count() const { return creation_count_; }

 private:
  struct SentBatch {
    uint64_t end_index = 0;
    TimePoint change_time;  // No change of the batch is older.
    std::optional<Result<>> result;
  };

  bool absorb_write(const Change& change);
  bool can_send() const;

  std::deque<Change> changes_;
  uint64_t first_index_ = 0;
  uint64_t unsent_index_ = 0;
  uint64_t flush_index_ = 0;
  TimePoint unsent_time_;  // No unsent change is older.
  size_t unsent_byte_count_ = 0;
  std::map<uint64_t, SentBatch> sent_batches_;  // By first index.
  bool has_failed_ = false;

  uint64_t lease_token_ = 0;
  uint64_t lease_index_ = 0;  // Of the first change under that lease.

  size_t byte_count_ = 0;
  uint64_t quota_byte_count_ = 0;
  uint64_t creation_count_ = 0;
  // Follows the link's rate, because a recall waits for all of the log.
  size_t max_byte_count_ = 0;
};

}  // namespace cellfs::client
