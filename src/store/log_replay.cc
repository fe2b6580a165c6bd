#include "store/log_replay.h"

#include "base/checksum.h"
#include "store/frame.h"

namespace cellfs::store {
namespace {

Result<bool> has_intact_blobs(const Frame& frame, BlobReader& blobs) {
  for (const BlobDescription& blob : frame.blobs) {
    TRY_ASSIGN(const std::string data, blobs.read_unverified(blob.pointer));
    if (compute_checksum(data) != blob.pointer.checksum) return false;
  }
  return true;
}

}  // namespace

Result<ReplayResult> replay_log(const pb::StoreCheckpoint& checkpoint, SegmentSet& segments,
                                BlobReader& blobs,
                                const std::function<void(std::string_view)>& apply_operations) {
  uint64_t position = checkpoint.position();
  // Only the last frame can be torn. A damaged blob of an earlier frame costs only its own file.
  std::optional<Frame> last_frame;
  for (const SegmentUsage& segment : segments.list_segments()) {
    if (get_stream(segment.id) != Stream::kLog || segment.id < checkpoint.log_segment()) continue;
    TRY_ASSIGN(const auto file, segments.open_file(segment.id));
    TRY(file->sync_data());  // The process may have died between a write and its sync.
    const uint64_t offset = segment.id == checkpoint.log_segment() ? checkpoint.log_offset() : 0;
    FrameReader reader(file, checkpoint.frame_salt(), segment.id, offset);
    while (true) {
      TRY_ASSIGN(std::optional<Frame> frame, reader.read_frame());
      if (!frame) break;
      if (last_frame) {
        apply_operations(last_frame->operations);
        ++position;
      }
      if (frame->position != position + 1)
        return ReplayResult{
            .position = position, .is_rolled_back = true, .has_rejected_frame = true};
      last_frame = std::move(frame);
    }
  }
  if (!last_frame) return ReplayResult{.position = position};
  TRY_ASSIGN(const bool is_complete, has_intact_blobs(*last_frame, blobs));
  if (!is_complete) return ReplayResult{.position = position, .has_rejected_frame = true};
  apply_operations(last_frame->operations);
  return ReplayResult{.position = position + 1};
}

}  // namespace cellfs::store
