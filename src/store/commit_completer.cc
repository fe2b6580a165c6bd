#include "store/commit_completer.h"

#include <algorithm>
#include <future>

#include "base/thread_priority.h"

namespace cellfs::store {

// At a lower priority, the loops would add commits faster than the thread completes them.
CommitCompleter::CommitCompleter() {
  thread_.post([] { set_thread_priority(ThreadPriority::kEventLoop); });
}

void CommitCompleter::complete_commits(std::vector<PendingCommit>& commits,
                                       const Result<uint64_t>& position) {
  const auto heavy_count = std::ranges::count(commits, true, &PendingCommit::is_heavy);
  const bool offloads = heavy_count >= kMinOffloadedCount || offloaded_frame_count_ > 0;
  std::vector<PendingCommit> heavy_commits;
  if (offloads) heavy_commits.reserve(heavy_count);
  for (PendingCommit& commit : commits) {
    if (offloads && commit.is_heavy) {
      heavy_commits.push_back(std::move(commit));
    } else {
      commit.callback(position);
    }
  }
  commits.clear();
  if (heavy_commits.empty()) return;
  ++offloaded_frame_count_;
  thread_.post([this, position, heavy_commits = std::move(heavy_commits)]() mutable {
    for (PendingCommit& commit : heavy_commits) commit.callback(position);
    heavy_commits.clear();
    --offloaded_frame_count_;
  });
}

void CommitCompleter::wait_for_callbacks() {
  std::promise<void> promise;
  const std::future<void> future = promise.get_future();
  thread_.post([promise = std::move(promise)]() mutable { promise.set_value(); });
  future.wait();
}

}  // namespace cellfs::store
