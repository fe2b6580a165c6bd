#pragma once

#include <condition_variable>

#include "volume/volume.h"

namespace cellfs::volume {

// Long-running mutations that one thread submits without waiting for each sync. Those that are
// outstanding when the group is destroyed still run.
class MutationGroup {
 public:
  explicit MutationGroup(size_t max_outstanding_count)
      : max_outstanding_count_(max_outstanding_count) {}

  // Blocks while the maximum is outstanding.
  void submit(const Volume& volume, std::move_only_function<Result<>(Transaction&)> body);
  // Both return the first error so far.
  Result<> get_status() const;
  Result<> wait_for_all() const;

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable has_completed;
    size_t outstanding_count = 0;
    Result<> status;
  };

  size_t max_outstanding_count_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace cellfs::volume
