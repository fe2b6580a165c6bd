#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "base/result.h"
#include "base/thread_pool.h"
#include "store/blob.h"

namespace cellfs::store {

// Gets the durable position, or kOutcomeUnknown.
using CommitCallback = std::move_only_function<void(const Result<uint64_t>&)>;

struct PendingCommit {
  std::vector<SegmentPin> pins;  // Held until the callback has run.
  CommitCallback callback;
  bool is_heavy = false;
};

// Runs the callbacks of synced frames. Hundreds of them take longer than a sync, so those of heavy
// commits move to another thread, and the log's thread goes on to the next frame. A light commit
// can thus overtake heavy ones; all other pairs keep their order.
class CommitCompleter {
 public:
  // Fewer cost less than waking the other thread.
  static constexpr int kMinOffloadedCount = 16;

  CommitCompleter();

  // On the log's thread. Empties `commits`.
  void complete_commits(std::vector<PendingCommit>& commits, const Result<uint64_t>& position);
  // On any other thread. Blocks until the callbacks of all earlier calls have run.
  void wait_for_callbacks();

 private:
  std::atomic<int> offloaded_frame_count_ = 0;
  ThreadPool thread_{"heavy-commits", 1};
};

}  // namespace cellfs::store
