// Calls that wait for an event on one file. Thread-safe. No continuation runs under a lock.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "fileserver/calls/callback_table.h"

namespace cellfs::fileserver {

using Continuation = std::move_only_function<void()>;

// Holds back changes of a file's data until its truncation is acknowledged. A kernel that sees a
// further change while it applies a truncation can keep the old size.
class TruncationGates {
 public:
  // Resumes its waiters, in order, when its last reference is dropped.
  struct Gate;

  std::shared_ptr<Gate> close_gate(ObjectKey file);
  // Returns null if the file's gate is open.
  std::shared_ptr<Gate> find_closed_gate(ObjectKey file);
  void add_waiter(Gate& gate, Continuation resume);
  void remove_open_gates();

 private:
  std::atomic<bool> has_gates_ = false;
  std::mutex mutex_;
  std::map<ObjectKey, std::weak_ptr<Gate>> gates_;
};

// Calls that wait for a file's locks to change.
class LockWaiters {
 public:
  // Read it before the locks, and pass it to add_waiter, which resumes at once if it has risen.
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
