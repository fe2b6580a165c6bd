#pragma once

#include <functional>

#include "proto/store.pb.h"
#include "store/blob_reader.h"
#include "store/options.h"

namespace cellfs::store {

struct ReplayResult {
  uint64_t position = 0;  // Of the last frame that was applied.
  // A frame is damaged although a later one exists, which proves that it had been synced. Or a bad
  // sector may hold the last frame.
  bool is_rolled_back = false;
  // A frame with a valid header and trailer was not applied. No later replay may meet it.
  bool has_rejected_frame = false;
};

// Takes the position of a frame and its operations.
using FrameHandler = std::function<Result<>(uint64_t, std::string_view)>;

// Passes the operations of each complete frame after `checkpoint` to `apply_operations`, up to the
// first gap. Fails if a read error may be temporary.
Result<ReplayResult> replay_log(const StoreOptions& options, const pb::StoreCheckpoint& checkpoint,
                                SegmentSet& segments, BlobReader& blobs,
                                const FrameHandler& apply_operations);

}  // namespace cellfs::store
