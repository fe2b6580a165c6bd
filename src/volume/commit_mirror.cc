#include "volume/commit_mirror.h"

namespace cellfs::volume {

CommitMirror::Callback CommitMirror::add_commit(std::string record, Callback on_done,
                                                bool is_heavy) {
  std::unique_lock lock(mutex_);
  const bool is_synchronous = last_asynchronous_sequence_.has_value();
  bool notifies = false;
  if (!record.empty() && !has_failed_ && !is_detached_) {
    backlog_bytes_ += record.size();
    has_failed_ = !is_synchronous && backlog_bytes_ > kMaxBacklogBytes;
    backlog_.push_back(std::move(record));
    if (is_heavy) last_heavy_sequence_ = confirmed_sequence_ + backlog_.size();
    notifies = backlog_.size() == 1 || !is_backlog_heavy_locked() || has_failed_;
  }
  const uint64_t sequence = has_failed_ ? UINT64_MAX : confirmed_sequence_ + backlog_.size();
  Waiter& waiter = waiters_.emplace_back(is_synchronous ? sequence : 0, std::move(on_done));
  lock.unlock();
  if (notifies) on_backlog_();
  return [self = shared_from_this(), &waiter](const Result<uint64_t>& position) {
    std::unique_lock completion_lock(self->mutex_);
    waiter.position = position;
    self->complete_waiters(completion_lock);
  };
}

void CommitMirror::mark_failed() {
  {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(has_failed_, true)) return;
  }
  on_backlog_();
}

bool CommitMirror::has_failed() const {
  const std::scoped_lock lock(mutex_);
  return has_failed_;
}

std::pair<uint64_t, std::vector<std::string>> CommitMirror::copy_backlog(size_t max_bytes) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> records;
  for (size_t byte_count = 0; byte_count < max_bytes && records.size() < backlog_.size();)
    byte_count += records.emplace_back(backlog_[records.size()]).size();
  return {confirmed_sequence_ + 1, std::move(records)};
}

uint64_t CommitMirror::get_last_sequence() const {
  const std::scoped_lock lock(mutex_);
  return confirmed_sequence_ + backlog_.size();
}

bool CommitMirror::is_backlog_heavy() const {
  const std::scoped_lock lock(mutex_);
  return is_backlog_heavy_locked();
}

bool CommitMirror::is_backlog_heavy_locked() const {
  return backlog_bytes_ > kMaxLightBacklogBytes || last_heavy_sequence_ > confirmed_sequence_;
}

CommitMirror::Progress CommitMirror::confirm_commits(uint64_t sequence) {
  std::unique_lock lock(mutex_);
  const bool catches_up = confirmed_sequence_ < last_asynchronous_sequence_.value_or(0) &&
                          sequence >= last_asynchronous_sequence_;
  for (; confirmed_sequence_ < sequence && !backlog_.empty(); ++confirmed_sequence_) {
    backlog_bytes_ -= backlog_.front().size();
    backlog_.pop_front();
  }
  complete_waiters(lock);
  return {.has_backlog = !backlog_.empty(), .has_caught_up = catches_up};
}

void CommitMirror::make_synchronous() {
  const std::scoped_lock lock(mutex_);
  last_asynchronous_sequence_ = confirmed_sequence_ + backlog_.size();
}

bool CommitMirror::is_in_sync() const {
  const std::scoped_lock lock(mutex_);
  return !has_failed_ && !is_detached_ &&
         confirmed_sequence_ >= last_asynchronous_sequence_.value_or(UINT64_MAX);
}

void CommitMirror::detach(bool is_acknowledgeable) {
  std::unique_lock lock(mutex_);
  is_detached_ = true;
  is_acknowledgeable_ = is_acknowledgeable;
  backlog_.clear();
  complete_waiters(lock);
}

bool CommitMirror::is_drained() const {
  const std::scoped_lock lock(mutex_);
  return is_detached_ && !is_completing_;
}

bool CommitMirror::is_acknowledgeable() const {
  const std::scoped_lock lock(mutex_);
  return is_acknowledgeable_;
}

// One thread at a time runs callbacks, so that they run in order.
void CommitMirror::complete_waiters(std::unique_lock<std::mutex>& lock) {
  if (std::exchange(is_completing_, true)) return;
  while (!waiters_.empty() && waiters_.front().position &&
         (is_detached_ || waiters_.front().required_sequence <= confirmed_sequence_)) {
    {
      Waiter waiter = std::move(waiters_.front());
      waiters_.pop_front();
      lock.unlock();
      waiter.on_done(*waiter.position);
    }
    lock.lock();
  }
  is_completing_ = false;
}

}  // namespace cellfs::volume
