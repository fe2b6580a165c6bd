#include "fileserver/calls/wait_lists.h"

namespace cellfs::fileserver {

struct TruncationGates::Gate {
  ~Gate() {
    for (Continuation& resume : waiters) resume();
  }

  std::vector<Continuation> waiters;  // Guarded by mutex_.
};

std::shared_ptr<TruncationGates::Gate> TruncationGates::close_gate(ObjectKey file) {
  auto gate = std::make_shared<Gate>();
  const std::scoped_lock lock(mutex_);
  gates_[file] = gate;
  has_gates_ = true;
  return gate;
}

std::shared_ptr<TruncationGates::Gate> TruncationGates::find_closed_gate(ObjectKey file) {
  if (!has_gates_) return nullptr;
  const std::scoped_lock lock(mutex_);
  const auto entry = gates_.find(file);
  return entry == gates_.end() ? nullptr : entry->second.lock();
}

void TruncationGates::add_waiter(Gate& gate, Continuation resume) {
  const std::scoped_lock lock(mutex_);
  gate.waiters.push_back(std::move(resume));
}

void TruncationGates::remove_open_gates() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(gates_, [](const auto& entry) { return entry.second.expired(); });
  has_gates_ = !gates_.empty();
}

void LockWaiters::add_waiter(ObjectKey file, uint64_t change_count, Continuation resume) {
  {
    const std::scoped_lock lock(mutex_);
    if (change_count == change_count_) {
      waiters_[file].push_back(std::move(resume));
      return;
    }
  }
  resume();
}

void LockWaiters::resume_waiters(ObjectKey file) {
  std::unique_lock lock(mutex_);
  ++change_count_;
  auto node = waiters_.extract(file);
  lock.unlock();
  if (node.empty()) return;
  for (Continuation& resume : node.mapped()) resume();
}

void LockWaiters::resume_all_waiters() {
  std::unique_lock lock(mutex_);
  auto waiters = std::exchange(waiters_, {});
  lock.unlock();
  for (auto& [file, continuations] : waiters) {
    for (Continuation& resume : continuations) resume();
  }
}

}  // namespace cellfs::fileserver
