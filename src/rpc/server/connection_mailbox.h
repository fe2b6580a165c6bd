#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "rpc/server/shard.h"

namespace cellfs::rpc {

// Posts callbacks to the shard that has a connection now. The connection cannot migrate while one
// is pending, so they run in order, and each on the connection's thread. Thread-safe.
class ConnectionMailbox : public std::enable_shared_from_this<ConnectionMailbox> {
 public:
  explicit ConnectionMailbox(const std::shared_ptr<Shard>& shard) : shard_(shard) {}

  // Calls `function(Shard&)`, or drops it if the server has stopped.
  template <typename Function>
  void post(Function function) {
    std::unique_lock lock(mutex_);
    const std::shared_ptr<Shard> shard = shard_.lock();
    ++pending_count_;
    lock.unlock();
    if (!shard) return;
    shard->post(
        [self = shared_from_this(), &shard = *shard, function = std::move(function)]() mutable {
          function(shard);
          --self->pending_count_;
        });
  }

  // Unless a callback is pending, calls `migrate`. If that returns true, `target` gets all further
  // callbacks, behind what `migrate` has posted to it. For the thread of the current shard.
  void redirect_if_empty(const std::shared_ptr<Shard>& target, const auto& migrate) {
    const std::scoped_lock lock(mutex_);
    if (pending_count_ == 0 && migrate()) shard_ = target;
  }

 private:
  std::mutex mutex_;
  std::weak_ptr<Shard> shard_;
  std::atomic<size_t> pending_count_ = 0;  // Rises only under the mutex.
};

}  // namespace cellfs::rpc
