#pragma once

#include <list>
#include <utility>
#include <vector>

#include "client/waiter.h"
#include "proto/file.pb.h"

namespace cellfs::client {

// The releases of locks that wait for a mutation of their volume to carry them. No I/O.
class LockReleaseQueue {
 public:
  static constexpr size_t kMaxCountPerMutation = 256;

  // The result is that of the mutation.
  SharedResult add_release(const pb::ReleasedLocks& locks) {
    return releases_.emplace_back(locks).result;
  }

  // Returns false if a mutation has taken it.
  bool remove_release(uint64_t lock_token) {
    return std::erase_if(releases_, [&](const Release& release) {
             return release.locks.lock_token() == lock_token;
           }) > 0;
  }

  // Adds the oldest releases to `header`. The caller must set their results.
  std::vector<SharedResult> take_releases(pb::MutationHeader& header) {
    std::vector<SharedResult> results;
    while (!releases_.empty() &&
           std::cmp_less(header.released_locks_size(), kMaxCountPerMutation)) {
      *header.add_released_locks() = releases_.front().locks;
      results.push_back(releases_.front().result);
      releases_.pop_front();
    }
    return results;
  }

 private:
  struct Release {
    pb::ReleasedLocks locks;
    SharedResult result;
  };

  std::list<Release> releases_;
};

}  // namespace cellfs::client
