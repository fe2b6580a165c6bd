#include "store/log_replay.h"

#include "base/log.h"
#include "store/checkpoint_file.h"
#include "store/frame.h"

namespace cellfs::store {
namespace {

// More than this many suggest that the whole disk is failing, which may pass.
constexpr size_t kMaxFailedReadCount = 32;

Result<bool> has_intact_blobs(const Frame& frame, BlobReader& blobs) {
  for (const BlobDescription& blob : frame.blobs) {
    TRY_ASSIGN(const InspectedBlob stored, blobs.inspect_blob(blob.pointer));
    if (stored.state == BlobState::kUnreadable) {
      return make_error(ErrorCode::kIo, "offset {} of segment {} is unreadable",
                        blob.pointer.offset, blob.pointer.segment);
    }
    if (stored.state == BlobState::kMismatched) return false;
  }
  return true;
}

class LogReplay {
 public:
  LogReplay(uint64_t position, const FrameHandler& apply_operations)
      : apply_operations_(apply_operations), result_{.position = position} {}

  const ReplayResult& get_result() const { return result_; }

  Result<> replay_segment(FrameReader reader) {
    while (!result_.is_rolled_back) {
      Result<std::optional<Frame>> frame = reader.read_frame();
      if (!frame) {
        TRY(add_failed_read(frame.error(), [reader] { return reader.is_readable(); }));
        // Behind an invalid block, a segment has only unused space.
        may_lack_next_frame_ |= !reader.has_skipped_bytes();
        reader.skip_block();
      } else if (*frame) {
        TRY(restore_previous_frame(reader, **frame));
        TRY(add_frame(**std::move(frame)));
      } else {
        break;
      }
    }
    return {};
  }

  // Only the last frame can be torn. A damaged blob of an earlier frame costs only its own file.
  Result<> verify_last_frame(BlobReader& blobs) {
    if (may_lack_next_frame_) mark_rolled_back();
    if (!last_frame_) return {};
    const auto check_blobs = std::bind_front(has_intact_blobs, *last_frame_, std::ref(blobs));
    const Result<bool> is_complete = check_blobs();
    if (!is_complete) {
      mark_rolled_back();
      return add_failed_read(is_complete.error(), [=] { return check_blobs().has_value(); });
    }
    if (*is_complete) TRY(apply_last_frame());
    result_.has_rejected_frame |= !*is_complete;
    return {};
  }

  // Succeeds only if every failed read keeps failing while the disk serves other reads.
  Result<> confirm_bad_sectors(const StoreOptions& options) const {
    if (probes_.empty()) return {};
    const TimePoint end_time = Clock::now() + options.bad_sector_timeout;
    do {
      if (std::ranges::any_of(probes_, [](const auto& is_readable) { return is_readable(); }))
        return make_error(ErrorCode::kIo, "part of the log was temporarily unreadable");
      TRY(check_disk_is_readable(options.directory));
    } while (Clock::now() < end_time);
    return {};
  }

 private:
  // If just the frame before `frame` is missing, replays its copy. That frame was complete, and its
  // blobs have their own checksums.
  Result<> restore_previous_frame(const FrameReader& reader, const Frame& frame) {
    if (frame.position != result_.position + (last_frame_ ? 3 : 2)) return {};
    const auto read_copy = [=] { return reader.read_previous_operations(frame); };
    Result<std::optional<std::string>> operations = read_copy();
    if (!operations)
      return add_failed_read(operations.error(), [=] { return read_copy().has_value(); });
    if (!*operations) return {};
    log_warning("frame {} of the log is damaged; replaying its copy", frame.position - 1);
    return add_frame({.position = frame.position - 1, .operations = **std::move(operations)});
  }

  Result<> add_frame(Frame frame) {
    if (last_frame_) TRY(apply_last_frame());
    if (frame.position != result_.position + 1) {
      mark_rolled_back();
      return {};
    }
    last_frame_ = std::move(frame);
    may_lack_next_frame_ = false;
    return {};
  }

  Result<> apply_last_frame() {
    return apply_operations_(++result_.position,
                             std::exchange(last_frame_, std::nullopt)->operations);
  }

  void mark_rolled_back() { result_.is_rolled_back = result_.has_rejected_frame = true; }

  // Returns `error` if it is no sign of a bad sector. `is_readable` repeats the read.
  Result<> add_failed_read(const Error& error, std::function<bool()> is_readable) {
    if (error.code != ErrorCode::kIo || probes_.size() == kMaxFailedReadCount)
      return std::unexpected(error);
    log_warning("the log may have a bad sector: {}", error.message);
    probes_.push_back(std::move(is_readable));
    return {};
  }

  const FrameHandler& apply_operations_;
  ReplayResult result_;
  std::optional<Frame> last_frame_;  // Not applied yet.
  bool may_lack_next_frame_ = false;
  std::vector<std::function<bool()>> probes_;
};

}  // namespace

Result<ReplayResult> replay_log(const StoreOptions& options, const pb::StoreCheckpoint& checkpoint,
                                SegmentSet& segments, BlobReader& blobs,
                                const FrameHandler& apply_operations) {
  LogReplay replay(checkpoint.position(), apply_operations);
  for (const SegmentUsage& segment : segments.list_segments()) {
    if (get_stream(segment.id) != Stream::kLog || segment.id < checkpoint.log_segment()) continue;
    TRY_ASSIGN(const auto file, segments.open_for_scan(segment.id));
    TRY(file->sync_data());  // The process may have died between a write and its sync.
    const uint64_t offset = segment.id == checkpoint.log_segment() ? checkpoint.log_offset() : 0;
    TRY(replay.replay_segment(FrameReader(file, checkpoint.frame_salt(), segment.id, offset)));
  }
  TRY(replay.verify_last_frame(blobs));
  TRY(replay.confirm_bad_sectors(options));
  return replay.get_result();
}

}  // namespace cellfs::store
