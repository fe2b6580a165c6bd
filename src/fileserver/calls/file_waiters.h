#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "fileserver/calls/callback_table.h"

namespace cellfs::fileserver {

// For a lease. The client then repeats the call. So it sees that the server is alive, and can give
// up promptly.
inline constexpr Duration kMaxParkDuration = 1s;

using Continuation = std::move_only_function<void()>;

// Calls that wait for a file's locks to change, or for its deletion to commit. Thread-safe. No
// continuation runs under a lock.
class FileWaiters {
 public:
  // Read it before the file, and pass it to add_waiter, which resumes at once if it has risen.
  uint64_t get_change_count() const { return change_count_; }
  void add_waiter(ObjectKey file, uint64_t change_count, Continuation resume);
  void resume_waiters(ObjectKey file);
  // Lets every waiter notice its deadline, a dead holder or a move.
  void resume_all_waiters();

 private:
  std::atomic<uint64_t> change_count_ = 0;
  std::mutex mutex_;
  std::map<ObjectKey, std::vector<Continuation>> waiters_;
};

}  // namespace cellfs::fileserver
