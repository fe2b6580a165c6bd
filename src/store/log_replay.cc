#include "store/log_replay.h"

#include "base/checksum.h"
#include "base/log.h"
#include "store/frame.h"
#include "store/read_retry.h"

namespace cellfs::store {
namespace {

// More than this many suggest that the whole disk is failing, which may pass.
constexpr size_t kMaxUnreadableCount = 32;

Result<bool> has_intact_blobs(const Frame& frame, BlobReader& blobs) {
  for (const BlobDescription& blob : frame.blobs) {
    TRY_ASSIGN(const std::string data,
               retry_read([&] { return blobs.read_unverified(blob.pointer); }));
    if (compute_checksum(data) != blob.pointer.checksum) return false;
  }
  return true;
}

// The reads that a replay takes for bad sectors.
class UnreadableSectors {
 public:
  // Returns `error` if it is no sign of a bad sector. `is_readable` repeats the read.
  Result<> add_failure(const Error& error, std::function<bool()> is_readable) {
    if (error.code != ErrorCode::kIo || probes_.size() == kMaxUnreadableCount)
      return std::unexpected(error);
    log_warning("skipping part of the log: {}", error.message);
    probes_.push_back(std::move(is_readable));
    return {};
  }

  // Fails if an error has passed while the rest of the log was read.
  Result<> confirm_failures() const {
    if (std::ranges::none_of(probes_, [](const auto& probe) { return probe(); })) return {};
    return make_error(ErrorCode::kIo, "part of the log was temporarily unreadable");
  }

 private:
  std::vector<std::function<bool()>> probes_;
};

Result<ReplayResult> replay_frames(const pb::StoreCheckpoint& checkpoint, SegmentSet& segments,
                                   BlobReader& blobs, UnreadableSectors& unreadable,
                                   const std::function<void(std::string_view)>& apply_operations) {
  uint64_t position = checkpoint.position();
  const auto make_rollback = [&] {
    return ReplayResult{.position = position, .is_rolled_back = true, .has_rejected_frame = true};
  };
  // Only the last frame can be torn. A damaged blob of an earlier frame costs only its own file.
  std::optional<Frame> last_frame;
  bool may_lack_next_frame = false;
  for (const SegmentUsage& segment : segments.list_segments()) {
    if (get_stream(segment.id) != Stream::kLog || segment.id < checkpoint.log_segment()) continue;
    TRY_ASSIGN(const auto file, segments.open_file(segment.id));
    TRY(file->sync_data());  // The process may have died between a write and its sync.
    const uint64_t offset = segment.id == checkpoint.log_segment() ? checkpoint.log_offset() : 0;
    FrameReader reader(file, checkpoint.frame_salt(), segment.id, offset);
    while (true) {
      Result<std::optional<Frame>> frame = reader.read_frame();
      if (!frame) {
        TRY(unreadable.add_failure(frame.error(), [reader] { return reader.is_readable(); }));
        // Behind an invalid block, a segment has only unused space.
        may_lack_next_frame |= !reader.has_skipped_bytes();
        reader.skip_block();
        continue;
      }
      if (!*frame) break;
      if (last_frame) {
        apply_operations(last_frame->operations);
        ++position;
      }
      if ((*frame)->position != position + 1) return make_rollback();
      last_frame = *std::move(frame);
      may_lack_next_frame = false;
    }
  }
  bool is_torn = false;
  if (last_frame) {
    const auto check_blobs = [frame = *last_frame, &blobs] {
      return has_intact_blobs(frame, blobs);
    };
    const Result<bool> is_complete = check_blobs();
    if (!is_complete) {
      TRY(unreadable.add_failure(is_complete.error(), [=] { return check_blobs().has_value(); }));
      return make_rollback();
    }
    is_torn = !*is_complete;
    if (!is_torn) {
      apply_operations(last_frame->operations);
      ++position;
    }
  }
  if (may_lack_next_frame) return make_rollback();
  return ReplayResult{.position = position, .has_rejected_frame = is_torn};
}

}  // namespace

Result<ReplayResult> replay_log(const pb::StoreCheckpoint& checkpoint, SegmentSet& segments,
                                BlobReader& blobs,
                                const std::function<void(std::string_view)>& apply_operations) {
  UnreadableSectors unreadable;
  TRY_ASSIGN(const ReplayResult result,
             replay_frames(checkpoint, segments, blobs, unreadable, apply_operations));
  TRY(unreadable.confirm_failures());
  return result;
}

}  // namespace cellfs::store
