// Recovery and checkpoints of a Store.
#include <algorithm>
#include "base/log.h"
#include "base/random.h"
#include "base/resource_errors.h"
#include "store/background_work.h"
#include "store/checkpoint_file.h"
#include "store/log_replay.h"
#include "store/store.h"

namespace cellfs::store {
namespace {

// These bound the time of recovery and the memory of the index.
constexpr uint64_t kMaxReplayBytes = 512 * kMiB;
constexpr size_t kMaxRecentBytes = 48 * kMiB;
// Every read searches each uncompacted table. Compactions merge the small ones among them.
constexpr double kUncompactedBytesPerLag = 128 * kMiB;
constexpr size_t kMinScrubStepCount = 32;  // For each table_scrub_period.

}  // namespace

Result<> Store::load_checkpoint() {
  TRY(segments_.load());
  TRY_ASSIGN(const auto checkpoint, read_checkpoint_file(options_.directory));
  if (checkpoint) {
    checkpoint_ = *checkpoint;
  } else if (segments_.list_segments().empty()) {
    checkpoint_.set_store_id(generate_random_id());
    checkpoint_.set_frame_salt(generate_random_id());
    checkpoint_.set_incarnation(1);
  } else {
    return make_error(ErrorCode::kCorrupt, "the directory has segments but no checkpoint file");
  }
  frame_salt_ = checkpoint_.frame_salt();
  for (const auto& [segment, live_bytes] : list_live_bytes(checkpoint_))
    segments_.add_live_bytes(segment, live_bytes);
  TRY_ASSIGN(tables_, TableSet::open(options_.directory, options_.get_table_cache_bytes(),
                                     checkpoint_.table_generation(), &disk_queue_));
  index_ = std::make_unique<KeyIndex>(*tables_);
  return {};
}

// After a crash during a checkpoint, the tables are ahead of the checkpoint file. A replay that
// stops before their position would put older values over only some of their keys.
Result<bool> Store::complete_interrupted_checkpoint(uint64_t replayed_position) {
  TRY_ASSIGN(pb::StoreCheckpoint stored, tables_->read_checkpoint());
  if (stored.position() <= replayed_position) return false;
  // The mirror must not be behind the checkpoint file. Updating it may restore the older tables.
  TRY(tables_->force_mirror_update());
  TRY_ASSIGN(stored, tables_->read_checkpoint());
  if (stored.position() <= replayed_position) return false;
  TRY(write_checkpoint_file(options_.directory, stored));
  return true;
}

Result<bool> Store::recover() {
  disk_space_.release_reserve_file();  // Recovery must succeed on a full disk.
  TRY(load_checkpoint());
  TRY_ASSIGN(const pb::StoreCheckpoint stored, tables_->read_checkpoint());
  PatchDecoder decoder(*tables_);
  const auto replay_frame = [&](uint64_t position, std::string_view operations) -> Result<> {
    // After a salvage, the tables' position is unknown.
    const bool may_be_stored =
        position <= stored.position() || (stored.position() == 0 && tables_->get_generation() > 0);
    TRY_ASSIGN(const std::string expanded, decoder.expand_patches(operations, may_be_stored));
    apply_operations(expanded, /*is_replay=*/true);
    replay_bytes_ += std::max(operations.size(), kBlockBytes);
    return {};
  };
  TRY_ASSIGN(const ReplayResult replay,
             replay_log(options_, checkpoint_, segments_, blob_reader_, replay_frame));
  TRY_ASSIGN(const bool has_advanced, complete_interrupted_checkpoint(replay.position));
  if (has_advanced) return false;
  if (replay.is_rolled_back) {
    log_error("the log of partition {} is damaged: the commits after position {} are lost",
              options_.directory.string(), replay.position);
    checkpoint_.set_is_rolled_back(true);
  }
  identity_ = {checkpoint_.store_id(), checkpoint_.incarnation(), checkpoint_.is_rolled_back()};

  // The log continues in a new segment, since the last one may end with a torn frame.
  SegmentId last_segment = checkpoint_.log_segment();
  for (const SegmentUsage& segment : segments_.list_segments())
    last_segment = std::max(last_segment, segment.id);
  log_end_ = {.segment = last_segment / 2 * 2 + 2, .position = replay.position};
  durable_position_ = replay.position;
  first_replayed_segment_ = checkpoint_.log_segment();
  checkpoint_position_ = checkpoint_.position();
  // Before the first commit of a new or upgraded partition.
  const bool has_new_format = checkpoint_.format_version() < kFormatVersion;
  checkpoint_.set_format_version(kFormatVersion);
  if (has_new_format || replay.has_rejected_frame) TRY(write_checkpoint());
  TRY(disk_space_.refresh());
  return true;
}

Result<> Store::write_checkpoint() {
  const std::lock_guard lock(checkpoint_mutex_);
  TRY(check_health());
  if (!std::exchange(is_checkpoint_frozen_, true)) freeze_checkpoint();
  TRY(index_->write_frozen_updates(checkpoint_));
  checkpoint_.set_table_generation(tables_->get_generation());
  TRY(write_checkpoint_file(options_.directory, checkpoint_));
  is_checkpoint_frozen_ = false;
  checkpoint_time_ = Clock::now();
  checkpoint_position_ = checkpoint_.position();
  first_replayed_segment_ = checkpoint_.log_segment();
  return {};
}

Result<> Store::drop_tables(const KeyRange& range) {
  // Damage to the log must not undo the commits that have made the range obsolete. Without room
  // for a checkpoint, the tables stay.
  const uint64_t position = durable_position_;
  if (tables_->has_tables_within(range)) {
    // The first call may only complete an earlier checkpoint.
    for (int count = 0; count < 2 && checkpoint_position_ < position; ++count)
      std::ignore = write_checkpoint();
  }
  const std::lock_guard lock(checkpoint_mutex_);
  TRY(check_health());
  if (checkpoint_position_ >= position) TRY(tables_->drop_tables(range));
  return tables_->refresh_mirror();  // A restore must not bring back the tables of any attempt.
}

void Store::freeze_checkpoint() {
  std::unique_lock lock(apply_mutex_);
  index_->freeze_updates();
  replay_bytes_ = 0;
  checkpoint_.set_position(log_end_.position);
  checkpoint_.set_log_segment(log_end_.segment);
  checkpoint_.set_log_offset(log_end_.offset);
  const std::vector<SegmentUsage> segments = segments_.list_segments();
  lock.unlock();
  patch_encoder_.forget_keys();
  throttle_.reset_accounts();
  space_throttle_.reset_accounts();
  record_absent_stalls();
  set_live_bytes(checkpoint_, segments);
}

Result<> Store::raise_incarnation(uint64_t incarnation) {
  const StoreIdentity identity = get_identity();
  if (incarnation <= identity.incarnation) {
    return make_error(ErrorCode::kInvalidArgument, "incarnation {} is not above {}", incarnation,
                      identity.incarnation);
  }
  return set_identity({.id = identity.id, .incarnation = incarnation, .is_rolled_back = false});
}

Result<> Store::acknowledge_salvage(bool is_rollback) {
  StoreIdentity identity = get_identity();
  identity.is_rolled_back |= is_rollback;
  TRY(set_identity(identity));
  return tables_->remove_salvage_report();
}

Result<> Store::set_identity(const StoreIdentity& identity) {
  {
    const std::lock_guard lock(checkpoint_mutex_);
    checkpoint_.set_incarnation(identity.incarnation);
    checkpoint_.set_is_rolled_back(identity.is_rolled_back);
  }
  TRY(write_checkpoint());
  const std::lock_guard lock(status_mutex_);
  identity_ = identity;
  return {};
}

Result<> Store::maintain_tables() {
  std::unique_lock lock(checkpoint_mutex_);
  if (!is_checkpoint_due()) return tables_->refresh_mirror();
  lock.unlock();
  return write_checkpoint();
}

// Otherwise a copy that has decayed is noticed only when the other one fails too.
void Store::scrub_tables() {
  if (Clock::now() < next_scrub_time_) return;
  const std::lock_guard lock(checkpoint_mutex_);
  const Result<size_t> table_count = tables_->scrub_next_table();
  if (!table_count) log_warning("cannot verify a table: {}", table_count.error().message);
  const size_t step_count = std::max(table_count.value_or(0), kMinScrubStepCount);
  next_scrub_time_ = Clock::now() + options_.table_scrub_period / step_count;
}

double Store::get_checkpoint_lag() const {
  // The table and its mirror must fit on the disk, also at the maximum lag.
  const uint64_t max_recent_bytes =
      std::clamp<uint64_t>(disk_space_.get_writable_bytes() / 32, kMiB, kMaxRecentBytes);
  return std::max(
      static_cast<double>(replay_bytes_) / kMaxReplayBytes,
      static_cast<double>(index_->get_recent_bytes()) / static_cast<double>(max_recent_bytes));
}

bool Store::is_checkpoint_due() const {
  return is_checkpoint_frozen_ || get_checkpoint_lag() > 1 ||
         (replay_bytes_ > 0 && Clock::now() - checkpoint_time_ > options_.checkpoint_interval);
}

// Files are opened by path, so the store would otherwise write to the disk that replaces its own.
void Store::detach_directory() {
  record_failure({.code = ErrorCode::kOffline, .message = "its disk was unmounted or replaced"});
  const std::lock_guard lock(checkpoint_mutex_);
  tables_->close_database();
  segments_.close_directory();
  is_detached_ = true;
}

void Store::run_periodic_work() {
  if (is_detached_) return;
  if (segments_.is_directory_replaced()) return detach_directory();
  set_background_account(&disk_queue_, sched::kUrgentAccount);
  Result<> result = disk_space_.refresh();
  if (result) result = maintain_tables();
  are_checkpoints_failing_ = !result;
  if (result) scrub_tables();
  compaction_lag_ =
      std::min(static_cast<double>(tables_->get_uncompacted_bytes()) / kUncompactedBytesPerLag,
               LogThrottle::kMaxLongLag);
  record_absent_stalls();
  if (result || is_descriptor_or_memory_error(result.error())) return;
  if (result.error().code == ErrorCode::kNoSpace) {
    disk_space_.release_reserve_file();
  } else {
    record_failure(result.error());
  }
}

}  // namespace cellfs::store
