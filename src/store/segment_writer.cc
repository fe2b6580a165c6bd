#include "store/segment_writer.h"

#include "base/clock.h"
#include "base/cpu_affinity.h"
#include "base/limits.h"
#include "base/poll_window.h"
#include "base/resource_errors.h"
#include "base/saturation.h"
#include "base/thread_pool.h"
#include "base/thread_priority.h"
#include "store/commit_polling.h"
#include "store/spinning_lock.h"

namespace cellfs::store {
namespace {

constexpr size_t kTargetFrameBytes = 4 * kMiB;
constexpr size_t kMaxFreeFrameCount = 8;
// A sync costs as much CPU time as several commits. So a server that light users saturate syncs
// less often than it could. Below 6,700 light commits a second, a sync outlasts its interval.
constexpr Duration kFrameIntervalPerCommit = 150us;
// For this long after a light commit, heavy ones do not lengthen the interval.
constexpr Duration kLightUserDuration = 100ms;
constexpr Duration kMaxFrameInterval = 2500us;
constexpr size_t kMaxSmallFrameBytes = 24 * kKiB;
constexpr size_t kZeroFillBytes = 512 * kKiB;
constexpr Duration kConfirmationDelay = 100ms;
constexpr Duration kFullDiskRetryDelay = 50ms;

}  // namespace

SegmentWriter::SegmentWriter(SegmentSet& segments, DiskSpace& disk_space, DiskQueue& disk_queue,
                             Options options)
    : segments_(segments),
      disk_space_(disk_space),
      disk_queue_(disk_queue),
      options_(std::move(options)),
      next_frame_(options_.first_frame),
      thread_([this] { run(); }) {}

SegmentWriter::~SegmentWriter() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_one();
  thread_.join();
}

AppendedBlob SegmentWriter::append_blob(const BlobOwner& owner, std::string_view data,
                                        uint64_t checksum) {
  const auto lock = lock_spinning(mutex_);
  if (open_frame_ && open_frame_->builder.get_size() >= kTargetFrameBytes) {
    close_frame();
    has_work_.notify_one();
  }
  PendingFrame& frame = get_open_frame();
  disk_space_.add_buffered_bytes(std::ssize(data));
  return {frame.builder.add_blob(owner, data, checksum), frame.pin, next_frame_.position};
}

void SegmentWriter::append_commit(std::string_view operations, PendingCommit commit) {
  std::unique_lock lock = lock_spinning(mutex_);
  PendingFrame& frame = get_open_frame();
  frame.builder.add_operations(operations);
  frame.commits.push_back(std::move(commit));
  if (is_flush_requested_.exchange(true)) return;
  lock.unlock();
  has_work_.notify_one();
}

void SegmentWriter::request_flush() {
  const std::lock_guard lock(mutex_);
  is_flush_requested_ = open_frame_ != nullptr;
  has_work_.notify_one();
}

void SegmentWriter::wait_for_callbacks() {
  {
    const std::lock_guard lock(completion_mutex_);
  }
  completer_.wait_for_callbacks();
}

Duration SegmentWriter::get_write_wait() const {
  const TimePoint now = Clock::now();
  return now - std::min(now, write_start_time_.load());
}

void SegmentWriter::rotate_segment() {
  const std::lock_guard lock(mutex_);
  if (open_frame_) close_frame();
  if (segment_pin_) advance_segment();
  has_work_.notify_one();
}

SegmentWriter::PendingFrame& SegmentWriter::get_open_frame() {
  if (open_frame_) return *open_frame_;
  if (free_frames_.empty()) free_frames_.push_back(std::make_unique<PendingFrame>());
  open_frame_ = std::move(free_frames_.back());
  free_frames_.pop_back();
  if (!segment_pin_) segment_pin_ = segments_.add_segment(next_frame_.segment);
  open_frame_->pin = segment_pin_;
  open_frame_->builder.reset(next_frame_);
  if (previous_operations_)
    open_frame_->builder.add_previous_operations(*previous_operations_, options_.salt);
  return *open_frame_;
}

void SegmentWriter::close_frame() {
  if (get_stream(next_frame_.segment) == Stream::kLog)
    previous_operations_ = open_frame_->builder.get_operations();
  next_frame_.offset += open_frame_->builder.get_size();
  ++next_frame_.position;
  if (next_frame_.offset >= options_.segment_bytes) advance_segment();
  closed_frames_.push_back(std::move(open_frame_));
  is_flush_requested_ = false;
}

void SegmentWriter::advance_segment() {
  next_frame_.segment += 2;
  next_frame_.offset = 0;
  segment_pin_.reset();
}

void SegmentWriter::run() {
  set_thread_name(options_.thread_name);
  set_thread_priority(ThreadPriority::kHigh);
  Result<> status;
  PollWindow poll_window;
  bool needs_confirmation = false;
  TimePoint light_commit_time;
  while (std::unique_ptr<PendingFrame> frame = wait_for_frame(needs_confirmation)) {
    const int64_t commit_count = std::ssize(frame->commits);
    const int64_t light_count = std::ranges::count(frame->commits, false, &PendingCommit::is_heavy);
    const TimePoint start_time = write_start_time_ = Clock::now();
    if (status) status = write_frame(frame->builder);
    disk_space_.add_buffered_bytes(-static_cast<int64_t>(frame->builder.get_blob_bytes()));
    if (status) status = file_->sync_data();
    disk_queue_.record_device_write(write_start_time_.exchange(TimePoint::max()),
                                    frame->builder.get_size());
    std::unique_lock completion_lock(completion_mutex_);
    options_.on_frame_done(frame->builder, status);
    Result<uint64_t> position = frame->builder.get_address().position;
    if (!status) position = make_error(ErrorCode::kOutcomeUnknown, "{}", status.error().message);
    completer_.complete_commits(frame->commits, position);
    completion_lock.unlock();
    needs_confirmation = !frame->builder.get_operations().empty();
    frame->pin.reset();
    leave_busy_cpu(Clock::now());
    if (light_count > 0) light_commit_time = start_time;
    if (is_process_saturated(Clock::now())) {
      const bool has_light_users = start_time < light_commit_time + kLightUserDuration;
      const Duration interval =
          std::min((has_light_users ? light_count : commit_count) * kFrameIntervalPerCommit,
                   kMaxFrameInterval);
      std::this_thread::sleep_for(start_time + interval - Clock::now());
    }

    std::unique_lock lock = lock_spinning(mutex_);
    if (free_frames_.size() < kMaxFreeFrameCount) free_frames_.push_back(std::move(frame));
    if (commit_count != 1 || !closed_frames_.empty()) continue;
    lock.unlock();
    poll_window.extend_until(commit_poll_end_time);
    while (!is_flush_requested_ && poll_window.continue_polling(Clock::now())) {
    }
  }
}

// Recovery cannot distinguish a damaged last frame from a torn write. So when the stream becomes
// idle, an empty frame confirms that the last commit was complete, and holds its copy.
std::unique_ptr<SegmentWriter::PendingFrame> SegmentWriter::wait_for_frame(
    bool needs_confirmation) {
  const auto is_ready = [this] {
    return is_flush_requested_ || !closed_frames_.empty() || is_stopping_;
  };
  std::unique_lock lock = lock_spinning(mutex_);
  if (needs_confirmation && !has_work_.wait_for(lock, kConfirmationDelay, is_ready)) {
    get_open_frame();
    close_frame();
  }
  has_work_.wait(lock, is_ready);
  if (closed_frames_.empty() && is_flush_requested_) close_frame();
  if (closed_frames_.empty()) return nullptr;
  std::unique_ptr<PendingFrame> frame = std::move(closed_frames_.front());
  closed_frames_.pop_front();
  return frame;
}

Result<> SegmentWriter::write_frame(FrameBuilder& builder) {
  const std::string_view bytes = builder.finish(options_.salt);
  Result<> result = write_bytes(builder.get_address(), bytes);
  // A failed write discards no earlier data, so unlike a sync it can be repeated.
  while (!result && !is_stopping_) {
    if (result.error().code == ErrorCode::kNoSpace) {
      disk_space_.release_reserve_file();
    } else if (!is_descriptor_or_memory_error(result.error())) {
      break;
    }
    std::this_thread::sleep_for(kFullDiskRetryDelay);
    result = write_bytes(builder.get_address(), bytes);
  }
  TRY(result);
  mean_frame_bytes_ = (15 * mean_frame_bytes_ + bytes.size()) / 16;
  if (uint64_t end = builder.get_address().offset + bytes.size(); end > file_size_) {
    if (mean_frame_bytes_ <= kMaxSmallFrameBytes && !builder.get_operations().empty())
      end += write_zeros(end);
    disk_space_.record_file_growth(end - file_size_);
    segments_.add_size(file_segment_, end - std::exchange(file_size_, end));
  }
  return {};
}

// The sync of a frame that extends its file also writes the file system's metadata, which adds to
// its time. So while frames are small, one extends the file for its successors too.
size_t SegmentWriter::write_zeros(uint64_t offset) {
  static const AlignedBuffer zeros(kZeroFillBytes, '\0');
  const bool fits =
      offset + zeros.size() <= options_.segment_bytes && disk_space_.check_space(SpaceUse::kData);
  return fits && file_->write_at(offset, zeros) ? zeros.size() : 0;
}

Result<> SegmentWriter::write_bytes(const FrameAddress& address, std::string_view bytes) {
  if (file_segment_ != address.segment) {
    TRY_ASSIGN(file_, segments_.create_file(address.segment));
    file_segment_ = address.segment;
    file_size_ = 0;
  }
  return file_->write_at(address.offset, bytes);
}

}  // namespace cellfs::store
