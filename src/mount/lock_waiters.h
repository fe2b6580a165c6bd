// Requests that wait for the same lock take turns, so that only one has a call at the server.
#pragma once

#include <list>
#include <map>
#include <tuple>

#include "client/waiter.h"
#include "proto/file.pb.h"

namespace cellfs::mount {

// One request's position in a queue, from its construction to its destruction.
class LockWaiter {
 public:
  using Key = std::tuple<pb::LockKind, pb::LockMode, uint64_t, uint64_t>;
  using Queues = std::map<Key, std::list<client::SharedResult>>;  // Of one file. None is empty.

  static Key make_key(const pb::FileLock& lock) {
    return {lock.kind(), lock.mode(), lock.offset(), lock.length()};
  }

  LockWaiter(Queues& queues, const pb::FileLock& lock)
      : queues_(queues),
        queue_(queues.try_emplace(make_key(lock)).first),
        position_(queue_->second.emplace(queue_->second.end())) {
    if (position_ == queue_->second.begin()) position_->set_result({});
  }
  LockWaiter(const LockWaiter&) = delete;

  ~LockWaiter() {
    const bool is_first = position_ == queue_->second.begin();
    queue_->second.erase(position_);
    if (queue_->second.empty()) {
      queues_.erase(queue_);
    } else if (is_first) {
      client::SharedResult(queue_->second.front()).set_result({});
    }
  }

  // Is set once this request is the first.
  const client::SharedResult& get_turn() const { return *position_; }

 private:
  Queues& queues_;
  Queues::iterator queue_;
  std::list<client::SharedResult>::iterator position_;
};

}  // namespace cellfs::mount
