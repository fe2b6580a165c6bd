#pragma once

#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <vector>

#include "base/result.h"
#include "store/blob.h"

namespace cellfs {
class EventLoop;
}

namespace cellfs::store {

// Gets the durable position, or kOutcomeUnknown.
using CommitCallback = std::move_only_function<void(const Result<uint64_t>&)>;

struct PendingCommit {
  std::vector<SegmentPin> pins;  // Held until the callback has run.
  CommitCallback callback;
  EventLoop* loop = nullptr;  // Runs the callback. Null: the log's thread.
  bool is_heavy = false;
};

// Runs the callbacks of synced frames. Each loop gets those of one frame in one task, so the log's
// thread goes on to the next frame at once. The callbacks of one loop keep their order, and follow
// all earlier ones without a loop.
class CommitCompleter {
 public:
  ~CommitCompleter() { wait_for_callbacks(); }

  // On the log's thread. Empties `commits`.
  void complete_commits(std::vector<PendingCommit>& commits, const Result<uint64_t>& position);
  // Blocks until the callbacks of all earlier calls have run, or their loops have dropped them.
  void wait_for_callbacks();

 private:
  std::mutex wait_mutex_;  // Makes a waiter also wait for the generations of earlier waiters.
  std::mutex generation_mutex_;
  // Each posted task shares it, so the end of the last one makes its future ready.
  std::shared_ptr<std::promise<void>> generation_ = std::make_shared<std::promise<void>>();
};

}  // namespace cellfs::store
