// The storage engine of one partition: an ordered key-value map and blobs, with atomic group
// commit.
//
// A commit is one frame of the log, which holds its small blobs too, so it needs one write and one
// sync. Checkpoints move the keys to sorted tables; the blobs stay in their segments until the
// caller's cleaner copies the live ones and removes the segment.
#pragma once

#include <algorithm>
#include <unordered_map>

#include "proto/control.pb.h"
#include "proto/store.pb.h"
#include "store/blob_reader.h"
#include "store/disk_queue.h"
#include "store/key_index.h"
#include "store/log_throttle.h"
#include "store/options.h"
#include "store/recent_blob_lists.h"
#include "store/segment_writer.h"
#include "store/value_patch.h"

namespace cellfs::store {

inline constexpr Duration kMaxHealthyWriteWait = 10s;

struct SegmentContents {
  std::vector<BlobDescription> blobs;
  bool is_complete = false;  // No frame is damaged or torn.
};

// Thread-safe. Reads see only durable commits.
class Store {
 public:
  static Result<std::unique_ptr<Store>> open(const StoreOptions& options);
  ~Store();  // Completes the submitted commits and writes a checkpoint.

  // These never wait for the disk.

  // The blob is durable once `batch` is. `checksum` is that of the undamaged data.
  BlobPointer append_blob(Batch& batch, Stream stream, const BlobOwner& owner,
                          std::string_view data, uint64_t checksum);
  PatchEncoder& get_patch_encoder() { return patch_encoder_; }
  // Batches with the same `ordering_key` commit in order. A batch waits only for the bulk blobs of
  // those and its own. `callback` runs on the batch's completion loop, or else on the log's thread.
  void commit(Batch batch, uint64_t ordering_key, CommitCallback callback);

  // These take no lock that a commit or a read holds.
  Result<> check_health() const;
  // True once the store has stopped because its path leads to another directory, or to none. It
  // then opens no further file.
  bool is_detached() const { return is_detached_; }
  // For how long the oldest write of a commit has been waiting for the disk.
  Duration get_write_wait() const {
    return std::max(log_writer_->get_write_wait(), bulk_writer_->get_write_wait());
  }
  DiskQueue& get_disk_queue() { return disk_queue_; }
  DiskSpace& get_disk_space() { return disk_space_; }
  // kBusy while checkpoints, compactions or the cleaner lag and `account` has used its allowance.
  Result<> check_log_admission(AccountId account) const;
  void charge_account(AccountId account, const Batch& batch) {
    throttle_.charge_account(account, batch.get_logged_bytes());
    space_throttle_.charge_account(account, batch.get_stored_bytes());
  }
  StoreIdentity get_identity() const;
  uint64_t get_durable_position() const { return durable_position_; }
  uint64_t get_logged_bytes() const { return logged_bytes_; }  // Since the store was opened.
  uint64_t get_checkpoint_position() const { return checkpoint_position_; }
  const StoreOptions& get_options() const { return options_; }
  SpaceUsage get_space_usage() const { return disk_space_.get_usage(); }
  // Adopts options.cache_bytes.
  void resize_caches(const StoreOptions& options) {
    blob_reader_.set_cache_bytes(options.get_blob_cache_bytes());
    tables_->set_cache_bytes(options.get_table_cache_bytes());
  }
  void collect_status(pb::ServerStatus& status) const;

  // The rest block.

  const KeyIndex& get_index() const { return *index_; }
  BlobReader& get_blob_reader() { return blob_reader_; }
  Result<> commit_and_wait(Batch batch);
  // Background work calls it before each commit. It does not wait for the cleaner or for failing
  // checkpoints, because the caller may be what frees the space for them.
  void wait_for_log_admission(AccountId account) const;
  // Waits for the cleaner instead of failing with kBusy.
  Result<> wait_for_space(SpaceUse use) const;
  Result<> raise_incarnation(uint64_t incarnation);
  Result<> write_checkpoint();
  // Deletes the tables that have only keys of `range`, which can bring back earlier values of its
  // other keys. No commit may change the range until the caller has erased all that remain.
  Result<> drop_tables(const KeyRange& range);
  // After opening, the caller marks what a salvage has damaged, and then acknowledges the report.
  Result<std::optional<pb::SalvageReport>> read_salvage_report() const {
    return tables_->read_salvage_report();
  }
  Result<> acknowledge_salvage(bool is_rollback);

  // Segments that get no further blob or reference, and that recovery does not need.
  std::vector<SegmentUsage> list_cleanable_segments() const;
  // Makes the segments that are being written cleanable.
  Result<> close_segments();
  // Reads the cleanable `segment` ahead for the copies of its blobs, unless it has few live bytes.
  Result<SegmentContents> list_blobs(const SegmentUsage& segment);
  Result<> remove_segment(SegmentId segment);
  Path get_segment_path(SegmentId segment) const { return segments_.get_path(segment); }

 private:
  struct WaitingCommit {
    Batch batch;
    CommitCallback callback;
  };

  Store(const StoreOptions& options, File lock_file);

  Result<> load_checkpoint();
  // Returns false if it has advanced the checkpoint file, from which a new Store must then recover.
  Result<bool> recover();
  Result<bool> complete_interrupted_checkpoint(uint64_t replayed_position);
  void start_threads();

  void apply_operations(std::string_view operations, bool is_replay);
  void handle_log_frame(const FrameBuilder& frame, const Result<>& result);
  void handle_bulk_frame(const FrameBuilder& frame, const Result<>& result);
  void submit_to_log(WaitingCommit commit);
  void record_failure(const Error& error);
  Result<> probe_disk();

  void freeze_checkpoint();
  void run_periodic_work();
  void detach_directory();
  Result<> maintain_tables();
  void scrub_tables();
  // The backlog as a multiple of the one that starts a checkpoint.
  double get_checkpoint_lag() const;
  double get_table_lag() const { return std::max(get_checkpoint_lag(), compaction_lag_.load()); }
  void record_absent_stalls();
  void report_stalls(pb::ServerStatus& status) const;
  bool is_checkpoint_due() const;
  Result<> set_identity(const StoreIdentity& identity);

  const StoreOptions options_;
  const File lock_file_;
  DiskQueue disk_queue_;
  SegmentSet segments_;
  DiskSpace disk_space_;
  LogThrottle throttle_;
  LogThrottle space_throttle_;
  PatchEncoder patch_encoder_;
  RecentBlobLists recent_blob_lists_;
  BlobReader blob_reader_;
  std::unique_ptr<TableSet> tables_;
  std::unique_ptr<KeyIndex> index_;
  uint64_t frame_salt_ = 0;

  mutable std::mutex status_mutex_;
  StoreIdentity identity_;
  Result<> health_;
  std::atomic<bool> has_failed_ = false;
  std::atomic<bool> is_detached_ = false;

  std::mutex apply_mutex_;  // Held while a frame is applied, so a checkpoint falls between frames.
  std::deque<std::string> patched_values_;  // Of the next patches that the log will apply.
  FrameAddress log_end_;
  std::atomic<uint64_t> durable_position_ = 0;
  std::atomic<uint64_t> logged_bytes_ = 0;
  std::atomic<uint64_t> replay_bytes_ = 0;  // Of the log since the last checkpoint.

  std::mutex checkpoint_mutex_;
  pb::StoreCheckpoint checkpoint_;
  bool is_checkpoint_frozen_ = false;  // checkpoint_ is not yet written.
  TimePoint checkpoint_time_;
  // Not at once, because a start has other reads to do.
  TimePoint next_scrub_time_ = Clock::now() + options_.table_scrub_period / 100;
  std::atomic<uint64_t> checkpoint_position_ = 0;
  std::atomic<bool> are_checkpoints_failing_ = false;
  std::atomic<double> compaction_lag_ = 0;
  // When the tables last had no lag, and when users' data last had room without the cleaner.
  std::atomic<TimePoint> unthrottled_time_ = Clock::now();
  std::atomic<TimePoint> headroom_time_ = Clock::now();
  std::atomic<SegmentId> first_replayed_segment_ = 0;

  std::mutex waiting_mutex_;
  std::unordered_map<uint64_t, std::deque<WaitingCommit>> waiting_commits_;  // By ordering key.
  std::mutex patch_mutex_;                             // Follows the other mutexes.
  std::vector<std::string> submitted_patched_values_;  // They follow patched_values_.
  uint64_t finished_bulk_position_ = 0;

  std::unique_ptr<SegmentWriter> log_writer_;
  std::unique_ptr<SegmentWriter> bulk_writer_;
  std::jthread periodic_thread_;
};

}  // namespace cellfs::store
