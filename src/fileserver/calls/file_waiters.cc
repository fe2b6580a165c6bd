#include "fileserver/calls/file_waiters.h"

namespace cellfs::fileserver {

void FileWaiters::add_waiter(ObjectKey file, uint64_t change_count, Continuation resume) {
  {
    const std::scoped_lock lock(mutex_);
    if (change_count == change_count_) {
      waiters_[file].push_back(std::move(resume));
      return;
    }
  }
  resume();
}

void FileWaiters::resume_waiters(ObjectKey file) {
  std::unique_lock lock(mutex_);
  ++change_count_;
  auto node = waiters_.extract(file);
  lock.unlock();
  if (node.empty()) return;
  for (Continuation& resume : node.mapped()) resume();
}

void FileWaiters::resume_all_waiters() {
  std::unique_lock lock(mutex_);
  auto waiters = std::exchange(waiters_, {});
  lock.unlock();
  for (auto& [file, continuations] : waiters) {
    for (Continuation& resume : continuations) resume();
  }
}

}  // namespace cellfs::fileserver
