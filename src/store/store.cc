// Commits, segments and status. Recovery and checkpoints are in store_checkpoint.cc.
#include "store/store.h"

#include <future>
#include <thread>

#include "base/busy_error.h"
#include "base/log.h"
#include "base/metrics.h"
#include "base/periodic_thread.h"
#include "base/resource_errors.h"
#include "store/background_work.h"
#include "store/spinning_lock.h"

namespace cellfs::store {
namespace {

constexpr auto kAdmissionRetryDelay = 10ms;

}  // namespace

Result<std::unique_ptr<Store>> Store::open(const StoreOptions& options) {
  TRY(make_directories(options.directory));
  TRY_ASSIGN(File lock_file, File::open(options.directory / "lock", O_RDWR | O_CREAT));
  TRY(lock_file.try_lock());
  std::unique_ptr<Store> store(new Store(options, std::move(lock_file)));
  const Result<bool> is_recovered = store->recover();
  if (!is_recovered)
    return add_context(is_recovered.error(), "open partition " + options.directory.string());
  if (!*is_recovered) {
    store.reset();
    return open(options);
  }
  store->start_threads();
  return store;
}

Store::Store(const StoreOptions& options, File lock_file)
    : options_(options),
      lock_file_(std::move(lock_file)),
      segments_(options.directory / "segments"),
      disk_space_(options, segments_),
      blob_reader_(segments_, options.get_blob_cache_bytes(), [this] { return probe_disk(); }) {}

Store::~Store() {
  if (!log_writer_) return;
  periodic_thread_ = {};
  bulk_writer_.reset();
  log_writer_.reset();
  if (const Result<> result = write_checkpoint(); !result) {
    log_warning("no final checkpoint: {}", result.error().message);
  }
}

void Store::start_threads() {
  // On a small disk, the reserve must still hold the live blobs of a segment that is being cleaned.
  const size_t segment_bytes =
      std::min(options_.segment_bytes, get_space_usage().capacity_bytes / 64);
  const auto start_writer = [&](const char* name, FrameAddress first_frame, auto handler) {
    return std::make_unique<SegmentWriter>(
        segments_, disk_space_, disk_queue_,
        SegmentWriter::Options{name, frame_salt_, segment_bytes, first_frame,
                               std::bind_front(handler, this)});
  };
  log_writer_ = start_writer("store-log", {log_end_.segment, 0, log_end_.position + 1},
                             &Store::handle_log_frame);
  bulk_writer_ =
      start_writer("store-bulk", {log_end_.segment + 1, 0, 1}, &Store::handle_bulk_frame);
  periodic_thread_ = start_periodic_thread("store-tables", 100ms,
                                           [this](const std::stop_token&) { run_periodic_work(); });
}

BlobPointer Store::append_blob(Batch& batch, Stream stream, const BlobOwner& owner,
                               std::string_view data, uint64_t checksum) {
  SegmentWriter& writer = stream == Stream::kLog ? *log_writer_ : *bulk_writer_;
  record_background_write(std::ssize(data));
  AppendedBlob blob = writer.append_blob(owner, data, checksum);
  if (batch.pins_.empty() || batch.pins_.back() != blob.pin)
    batch.pins_.push_back(std::move(blob.pin));
  if (stream == Stream::kBulk) {
    batch.bulk_position_ = blob.position;
    batch.bulk_blob_bytes_ += data.size();
  } else {
    batch.log_blob_bytes_ += data.size();
    blob_reader_.add_to_cache(blob.pointer, data);
  }
  return blob.pointer;
}

void Store::commit(Batch batch, uint64_t ordering_key, CommitCallback callback) {
  record_background_write(std::ssize(batch.get_operations()));
  if (batch.bulk_position_ != 0) bulk_writer_->request_flush();
  WaitingCommit commit{std::move(batch), std::move(callback)};
  const auto lock = lock_spinning(waiting_mutex_);
  if (commit.batch.bulk_position_ > finished_bulk_position_ ||
      waiting_commits_.contains(ordering_key)) {
    waiting_commits_[ordering_key].push_back(std::move(commit));
  } else {
    submit_to_log(std::move(commit));
  }
}

Result<> Store::commit_and_wait(Batch batch) {
  std::promise<Result<uint64_t>> promise;
  auto position = promise.get_future();
  commit(std::move(batch), 0,
         [promise = std::move(promise)](const Result<uint64_t>& result) mutable {
           promise.set_value(result);
         });
  TRY(position.get());
  return {};
}

void Store::submit_to_log(WaitingCommit commit) {
  if (has_failed_) {
    // The batch may refer to bulk blobs that were not written. Its callback keeps its order.
    auto report_failure = [this, callback = std::move(commit.callback)](const auto&) mutable {
      callback(make_error(ErrorCode::kOutcomeUnknown, "{}", check_health().error().message));
    };
    log_writer_->append_commit({}, {{}, std::move(report_failure), commit.batch.completion_loop_});
    return;
  }
  if (!commit.batch.patched_values_.empty()) {
    const std::lock_guard lock(patch_mutex_);
    std::ranges::move(commit.batch.patched_values_, std::back_inserter(submitted_patched_values_));
  }
  log_writer_->append_commit(commit.batch.get_operations(),
                             {std::move(commit.batch.pins_), std::move(commit.callback),
                              commit.batch.completion_loop_, commit.batch.is_heavy_});
}

void Store::handle_bulk_frame(const FrameBuilder& frame, const Result<>& result) {
  if (!result) record_failure(result.error());
  const std::lock_guard lock(waiting_mutex_);
  finished_bulk_position_ = frame.get_address().position;
  for (auto& [ordering_key, commits] : waiting_commits_) {
    while (!commits.empty() && commits.front().batch.bulk_position_ <= finished_bulk_position_) {
      submit_to_log(std::move(commits.front()));
      commits.pop_front();
    }
  }
  std::erase_if(waiting_commits_, [](const auto& entry) { return entry.second.empty(); });
}

void Store::handle_log_frame(const FrameBuilder& frame, const Result<>& result) {
  if (!result) return record_failure(result.error());
  recent_blob_lists_.add_frame(frame.get_address().segment, frame.get_descriptions());
  const std::lock_guard lock(apply_mutex_);
  {
    const std::lock_guard patch_lock(patch_mutex_);
    std::ranges::move(submitted_patched_values_, std::back_inserter(patched_values_));
    submitted_patched_values_.clear();
  }
  apply_operations(frame.get_operations(), /*is_replay=*/false);
  log_end_ = frame.get_address();
  log_end_.offset += frame.get_size();
  replay_bytes_ += frame.get_size();
  logged_bytes_ += frame.get_size();
  durable_position_ = log_end_.position;
}

void Store::apply_operations(std::string_view operations, bool is_replay) {
  index_->apply_operations(operations, patched_values_, is_replay);
  std::vector<BlobPointer> released_blobs;
  while (!operations.empty()) {
    Operation operation = take_operation(operations);
    if (!operation.key.empty()) continue;
    const auto blob = take_fixed<BlobPointer>(operation.value);
    const int64_t stored_bytes = blob.size + sizeof(BlobDescription);
    if (operation.type == OperationType::kRetain) {
      segments_.add_live_bytes(blob.segment, stored_bytes);
    } else {
      segments_.add_live_bytes(blob.segment, -stored_bytes);
      released_blobs.push_back(blob);
    }
  }
  blob_reader_.remove_from_cache(released_blobs);
}

void Store::record_failure(const Error& error) {
  const std::lock_guard lock(status_mutex_);
  if (has_failed_) return;
  health_ = make_error(ErrorCode::kIo, "partition {} has stopped: {}", options_.directory.string(),
                       error.message);
  has_failed_ = true;
  log_error("{}", health_.error().message);
}

// Tells a failed disk from a bad sector, since a store that is only read would not stop otherwise.
Result<> Store::probe_disk() {
  if (!has_failed_) {
    Result<> result = lock_file_.write_at(0, "\n");
    if (result) result = lock_file_.sync_data();
    if (result || result.error().code == ErrorCode::kNoSpace ||
        is_descriptor_or_memory_error(result.error())) {
      return {};
    }
    record_failure(result.error());
  }
  return make_error(ErrorCode::kOffline, "{}", check_health().error().message);
}

Result<> Store::check_health() const {
  if (!has_failed_) return {};
  const std::lock_guard lock(status_mutex_);
  return health_;
}

Result<> Store::check_log_admission(AccountId account) const {
  const bool waits_for_tables = !throttle_.is_admitted(account, get_table_lag());
  if (!waits_for_tables && space_throttle_.is_admitted(account, disk_space_.get_cleaner_lag()))
    return {};
  return make_busy_error(
      kAdmissionRetryDelay,
      fmt::format("partition {} is {}", options_.directory.string(),
                  waits_for_tables ? "waiting for a checkpoint" : "reclaiming space"));
}

void Store::wait_for_log_admission(AccountId account) const {
  yield_to_users();
  while (!has_failed_ && !are_checkpoints_failing_ &&
         !throttle_.is_admitted(account, get_table_lag())) {
    std::this_thread::sleep_for(kAdmissionRetryDelay);
  }
}

void Store::record_absent_stalls() {
  if (get_table_lag() < LogThrottle::kMinThrottledLag) unthrottled_time_ = Clock::now();
  if (disk_space_.get_cleaner_lag() < LogThrottle::kMaxLongLag) headroom_time_ = Clock::now();
}

void Store::report_stalls(pb::ServerStatus& status) const {
  const auto report = [&](const char* work, double lag, double max_lag, TimePoint start_time) {
    add_metric(status, fmt::format("cellfs_partition_{}_lag", work), lag,
               {{"partition", options_.directory}});
    const Duration duration = Clock::now() - start_time;
    if (lag < max_lag || duration <= kMaxHealthyWriteWait) return;
    add_problem(status,
                fmt::format("writers of partition {} have been waiting for {} work for {} s",
                            options_.directory.string(), work, duration / 1s),
                "check the disk's load and free space, or run `cellfs volume move`");
  };
  report("checkpoint", get_checkpoint_lag(), LogThrottle::kMinThrottledLag, unthrottled_time_);
  report("compaction", compaction_lag_, LogThrottle::kMinThrottledLag, unthrottled_time_);
  report("cleaning", disk_space_.get_cleaner_lag(), LogThrottle::kMaxLongLag, headroom_time_);
}

Result<> Store::wait_for_space(SpaceUse use) const {
  while (true) {
    TRY(check_health());
    Result<> space = disk_space_.check_space(use);
    if (space || space.error().code != ErrorCode::kBusy) return space;
    std::this_thread::sleep_for(kAdmissionRetryDelay);
  }
}

StoreIdentity Store::get_identity() const {
  const std::lock_guard lock(status_mutex_);
  return identity_;
}

void Store::collect_status(pb::ServerStatus& status) const {
  const auto add = [&](const char* name, uint64_t value) {
    add_metric(status, name, static_cast<double>(value), {{"partition", options_.directory}});
  };
  const SpaceUsage usage = get_space_usage();
  add("cellfs_partition_capacity_bytes", usage.capacity_bytes);
  add("cellfs_partition_available_bytes", usage.available_bytes);
  add("cellfs_partition_segment_bytes", usage.segment_bytes);
  add("cellfs_partition_live_bytes", usage.live_bytes);
  add("cellfs_partition_syncs_total", durable_position_);
  add("cellfs_partition_replay_bytes", replay_bytes_);
  add("cellfs_partition_data_cache_bytes", blob_reader_.get_cached_bytes());
  add("cellfs_partition_checksum_failures_total", blob_reader_.get_checksum_failure_count());
  const DiskQueue::Statistics queue = disk_queue_.get_statistics();
  add("cellfs_queue_waiting_calls", queue.waiting_count);
  add("cellfs_queue_refusals_total", queue.refusal_count);
  add("cellfs_queue_paced_read_bytes_per_second", queue.paced_read_bytes_per_second);
  add("cellfs_queue_paced_write_bytes_per_second", queue.paced_write_bytes_per_second);
  add("cellfs_partition_failed", has_failed_ ? 1 : 0);
  if (const Result<> health = check_health(); !health) {
    add_problem(status, health.error().message,
                "check the disk, then run `cellfs server restart`, or `cellfs partition retire` if "
                "the disk is dead");
  }
  if (const Duration wait = get_write_wait(); wait > kMaxHealthyWriteWait) {
    add_problem(status,
                fmt::format("partition {} has been waiting for one write for {} s",
                            options_.directory.string(), wait / 1s),
                "check the disk, or run `cellfs partition retire --force` if it is dead");
  }
  report_stalls(status);
  if (const Result<> space = disk_space_.check_space(SpaceUse::kData);
      !space && space.error().code == ErrorCode::kNoSpace) {
    add_problem(status, space.error().message,
                "remove files or snapshots, or run `cellfs volume move`");
  }
}

std::vector<SegmentUsage> Store::list_cleanable_segments() const {
  const SegmentId first_replayed_segment = first_replayed_segment_;
  std::vector<SegmentUsage> segments = segments_.list_segments();
  std::erase_if(segments, [&](const SegmentUsage& segment) {
    return segment.is_pinned ||
           (get_stream(segment.id) == Stream::kLog && segment.id >= first_replayed_segment);
  });
  return segments;
}

Result<> Store::close_segments() {
  bulk_writer_->rotate_segment();
  log_writer_->rotate_segment();
  TRY(commit_and_wait({}));  // Moves the end of the log into the new segment.
  return write_checkpoint();
}

Result<SegmentContents> Store::list_blobs(const SegmentUsage& segment) {
  if (auto blobs = recent_blob_lists_.take_list(segment.id); blobs && segment.is_nearly_empty())
    return SegmentContents{.blobs = *std::move(blobs), .is_complete = true};
  TRY_ASSIGN(const auto file, segments_.open_for_scan(segment.id));
  FrameReader reader(file, frame_salt_, segment.id, 0);
  SegmentContents contents;
  while (true) {
    TRY_ASSIGN(const std::optional<Frame> frame, reader.read_frame());
    if (!frame) break;
    contents.blobs.insert(contents.blobs.end(), frame->blobs.begin(), frame->blobs.end());
  }
  contents.is_complete = !reader.has_skipped_bytes();
  return contents;
}

Result<> Store::remove_segment(SegmentId segment) {
  TRY(check_health());  // A commit whose sync failed may yet be replayed, with its references.
  // Readers use a released blob until the callback of its commit has published the replacement.
  log_writer_->wait_for_callbacks();
  return disk_space_.remove_segment(segment);
}

}  // namespace cellfs::store
