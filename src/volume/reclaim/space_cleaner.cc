#include "volume/reclaim/space_cleaner.h"

namespace cellfs::volume {
namespace {

constexpr Duration kPassInterval = 500ms;
constexpr Duration kUrgentClosingInterval = 50ms;
constexpr Duration kIdlePassInterval = 5s;  // Without excess garbage.
constexpr Duration kMaxDeferralDelay = 1h;
// A selection reads the list of all segments, so it serves several cleanings among many.
constexpr size_t kSegmentsPerCandidate = 256;

// The cleaner copies at most this many bytes to free one.
constexpr int64_t kMaxWriteAmplification = 64;
// Leaves room for the tables within a total of 1.3 times the live data.
constexpr uint64_t kLiveBytesPerGarbageByte = 6;
// Beyond this, the share of maintenance has proved too small.
constexpr uint64_t kUrgentLiveBytesPerGarbageByte = 5;
constexpr uint64_t kUrgentGarbageSlackBytes = kGiB;

double get_live_fraction(const store::SegmentUsage& segment) {
  return static_cast<double>(segment.live_bytes) / static_cast<double>(segment.size + 1);
}

bool has_excess_garbage(const store::SegmentUsage& segment) {
  return segment.get_garbage_bytes() >
         segment.live_bytes / static_cast<int64_t>(kLiveBytesPerGarbageByte);
}

}  // namespace

void SpaceCleaner::start() {
  thread_.start(
      "volume-clean",
      [this] {
        Result<bool> has_more = run_background_step();
        update_debt(has_more.value_or(false));
        return has_more;
      },
      [this] { return exceeds_garbage_bound(); });
}

Result<> SpaceCleaner::clean_all_segments() {
  TRY(store_.close_segments());
  return thread_.run_steps([this]() -> Result<bool> {
    if (!cleaning_) select_segments();
    const bool has_segment = cleaning_ || !candidates_.empty();
    const Result<> result =
        has_segment ? relocate_blobs() : remove_emptied_segments(/*forces_checkpoint=*/true);
    TRY(result);
    return has_segment;
  });
}

Result<bool> SpaceCleaner::run_background_step() {
  const TimePoint now = Clock::now();
  if (!store_.get_disk_space().needs_cleaning()) {
    const bool has_work =
        !emptied_segments_.empty() || exceeds_garbage(kLiveBytesPerGarbageByte, 0);
    if (now < (has_work ? next_pass_time_ : next_selection_time_)) return false;
  }
  Result<bool> has_more = run_cleaning_step();
  if (has_more.value_or(false)) {
    next_pass_time_ = next_selection_time_ = {};
    return true;
  }
  candidates_.clear();
  // Writers must not wait for a cleaner that fails.
  if (!has_more) store_.get_disk_space().set_unreclaimable_bytes(UINT64_MAX);
  next_pass_time_ = now + kPassInterval;
  next_selection_time_ = now + (has_more ? kIdlePassInterval : kPassInterval);
  return has_more;
}

Result<bool> SpaceCleaner::run_cleaning_step() {
  if (!cleaning_) {
    const store::DiskSpace& space = store_.get_disk_space();
    // Such a checkpoint at least doubles the space that users have.
    TRY(remove_emptied_segments(
        space.needs_cleaning() &&
        std::cmp_greater(emptied_bytes_, space.get_headroom(store::SpaceUse::kData))));
    if (candidates_.empty()) select_segments();
    const bool is_nearly_empty = !candidates_.empty() && candidates_.back().is_nearly_empty();
    const bool is_space_short = space.needs_cleaning();
    if (!is_nearly_empty) {
      if (!is_space_short && !exceeds_garbage(kLiveBytesPerGarbageByte, 0)) return false;
      // The excess is then in the open segments. Copying small blobs would only add to it.
      if (!is_space_short && !candidates_.empty() && !has_excess_garbage(candidates_.back()))
        candidates_.clear();
      if (should_close_segments()) {
        TRY(store_.close_segments());
        candidates_.clear();
        return true;
      }
    }
    if (candidates_.empty()) {
      TRY(remove_emptied_segments(is_space_short));
      return false;
    }
  }
  TRY(relocate_blobs());
  return true;
}

bool SpaceCleaner::exceeds_garbage(uint64_t divisor, uint64_t slack_bytes) const {
  const store::SpaceUsage space = store_.get_space_usage();
  return space.segment_bytes - emptied_bytes_ >
         space.live_bytes + slack_bytes +
             std::max(space.live_bytes / divisor, store::kMinGarbageBytes);
}

bool SpaceCleaner::exceeds_garbage_bound() const {
  return exceeds_garbage(kUrgentLiveBytesPerGarbageByte, kUrgentGarbageSlackBytes);
}

// Beyond the bound, the log may advance only as fast as the cleaner. The garbage of a purge or a
// deleted snapshot is no debt, so nobody waits until that is freed.
void SpaceCleaner::update_debt(bool is_cleaning) {
  const uint64_t logged_bytes = store_.get_logged_bytes();
  if (!is_cleaning || !exceeds_garbage_bound() || matched_log_bytes_ > logged_bytes)
    matched_log_bytes_ = logged_bytes;
  store_.get_disk_space().set_cleaning_debt(logged_bytes - matched_log_bytes_);
}

// Closing costs a checkpoint and leaves small segments. A busy log soon leaves its segments without
// that, so it is closed only if that frees more than users have left.
bool SpaceCleaner::should_close_segments() {
  const TimePoint now = Clock::now();
  if (std::cmp_less_equal(open_garbage_bytes_, store::kMinGarbageBytes / 2) ||
      now < next_closing_time_) {
    return false;
  }
  const store::DiskSpace& space = store_.get_disk_space();
  const bool is_space_short = space.needs_cleaning();
  next_closing_time_ = now + (is_space_short ? kUrgentClosingInterval : kPassInterval);
  const uint64_t previous_bytes =
      std::exchange(written_bytes_, space.get_usage().segment_bytes + removed_bytes_);
  const bool is_log_quiet =
      std::cmp_less(written_bytes_ - previous_bytes, open_garbage_bytes_ / 16);
  if (candidates_.empty()) return is_space_short || is_log_quiet;
  return is_space_short &&
         open_garbage_bytes_ > std::max(candidates_.back().get_garbage_bytes(),
                                        space.get_headroom(store::SpaceUse::kData));
}

void SpaceCleaner::select_segments() {
  store::DiskSpace& disk_space = store_.get_disk_space();
  const store::SpaceUsage space = disk_space.get_usage();
  open_garbage_bytes_ = static_cast<int64_t>(space.segment_bytes - space.live_bytes);
  int64_t unreclaimable_bytes = 0;
  const std::vector<store::SegmentUsage> segments = store_.list_cleanable_segments();
  std::vector<store::SegmentUsage> worthwhile_segments;
  for (const store::SegmentUsage& segment : segments) {
    open_garbage_bytes_ -= segment.get_garbage_bytes();
    if (emptied_ids_.contains(segment.id)) continue;
    const bool is_worth_copying =
        std::cmp_greater(segment.get_garbage_bytes(),
                         segment.live_bytes / kMaxWriteAmplification + 8 * store::kBlockBytes) &&
        std::cmp_less(segment.live_bytes, disk_space.get_writable_bytes() / 2);
    if (is_deferred(segment) || (segment.live_bytes > 0 && !is_worth_copying)) {
      unreclaimable_bytes += segment.get_garbage_bytes();
    } else {
      worthwhile_segments.push_back(segment);
    }
  }
  disk_space.set_unreclaimable_bytes(std::max<int64_t>(unreclaimable_bytes, 0));
  candidates_.resize(
      std::min(worthwhile_segments.size(), 1 + segments.size() / kSegmentsPerCandidate));
  std::ranges::partial_sort_copy(worthwhile_segments, candidates_, {}, get_live_fraction,
                                 get_live_fraction);
  std::ranges::reverse(candidates_);
}

bool SpaceCleaner::is_deferred(const store::SegmentUsage& segment) const {
  const auto entry = deferred_segments_.find(segment.id);
  return entry != deferred_segments_.end() && Clock::now() < entry->second.retry_time &&
         (entry->second.has_error || segment.live_bytes > 0);
}

Result<> SpaceCleaner::relocate_blobs() {
  const store::SegmentUsage segment = cleaning_ ? cleaning_->segment : candidates_.back();
  const auto run_step = [&]() -> Result<> {
    if (!cleaning_) {
      candidates_.pop_back();
      TRY_ASSIGN(const store::SegmentContents contents, store_.list_blobs(segment));
      cleaning_.emplace(segment, contents.is_complete,
                        SegmentCleaner(context_, catalog_, contents.blobs));
    }
    return cleaning_->cleaner.run_step();
  };
  if (Result<> result = run_step(); !result) {
    const ErrorCode code = result.error().code;
    // A volume was removed during the step, and the next one skips its blobs.
    if (code == ErrorCode::kNoSuchVolume) return {};
    cleaning_.reset();
    // A bad sector in one segment must not keep all others from being cleaned.
    if (code == ErrorCode::kIo || code == ErrorCode::kCorrupt || code == ErrorCode::kNotFound)
      defer_segment(segment.id, /*has_error=*/true);
    return result;
  }
  if (!cleaning_->cleaner.is_done()) return {};

  if (cleaning_->cleaner.has_skipped_blobs() ||
      (!cleaning_->has_complete_list && segment.live_bytes > 0)) {
    defer_segment(segment.id, /*has_error=*/false);
  } else {
    deferred_segments_.erase(segment.id);
    emptied_segments_.push_back({segment.id, segment.size, store_.get_durable_position()});
    emptied_ids_.insert(segment.id);
    emptied_bytes_ += segment.size;
    matched_log_bytes_ += segment.size;
  }
  cleaning_.reset();
  return {};
}

void SpaceCleaner::defer_segment(store::SegmentId segment, bool has_error) {
  Deferral& deferral = deferred_segments_[segment];
  deferral = {Clock::now() + deferral.delay, std::min(2 * deferral.delay, kMaxDeferralDelay),
              has_error};
}

Result<> SpaceCleaner::remove_emptied_segments(bool forces_checkpoint) {
  while (!emptied_segments_.empty()) {
    const EmptiedSegment segment = emptied_segments_.front();
    if (segment.position > store_.get_checkpoint_position()) {
      if (!forces_checkpoint) break;
      // On a completely full disk, only the removal makes room for a checkpoint.
      const Result<> written = store_.write_checkpoint();
      if (!written && written.error().code != ErrorCode::kNoSpace) TRY(written);
    }
    emptied_segments_.pop_front();
    emptied_ids_.erase(segment.id);
    emptied_bytes_ -= segment.size;
    removed_bytes_ += segment.size;
    TRY(store_.remove_segment(segment.id));
  }
  return {};
}

}  // namespace cellfs::volume
