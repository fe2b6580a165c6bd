#pragma once

#include <list>
#include <unordered_set>

#include "volume/mutation_group.h"
#include "volume/reclaim/reclaim_thread.h"

namespace cellfs::volume {

// Background work on one volume. Its progress is stored, so a task may be dropped after any step.
// Each call does a bounded step, which may end with `commits`, and returns whether more follow.
using VolumeTask = std::move_only_function<Result<bool>(MutationGroup& commits)>;

// Runs tasks in turn on a thread of its own, so that a large volume delays no small one. The steps
// of several volumes share a sync. A task that fails is dropped. Thread-safe.
class VolumeTaskQueue {
 public:
  // `step_mutex`, unless it is null, is held from the start of a step until that is durable.
  explicit VolumeTaskQueue(store::Store& store, FifoMutex* step_mutex = nullptr)
      : store_(store), step_mutex_(step_mutex), thread_(store) {}

  void start(std::string name, std::function<bool()> is_urgent = {});
  // Does nothing if `volume` has a task.
  void add_task(const VolumePtr& volume, VolumeTask task);
  size_t get_task_count() const;

  // These block, and run steps themselves. They return the first error of the awaited tasks.
  Result<> finish_all_tasks();
  Result<> finish_task(const VolumePtr& volume);

 private:
  struct Entry {
    VolumePtr volume;
    VolumeTask task;
  };
  using Entries = std::list<Entry>;

  // Runs a step of the first tasks, or only of that of `volume`. Returns false if there is none.
  Result<bool> run_steps(const VolumePtr& volume);
  Entries take_entry(const VolumePtr& volume);

  store::Store& store_;
  FifoMutex* const step_mutex_;
  mutable std::mutex mutex_;
  Entries waiting_entries_;
  std::unordered_set<VolumePtr> volumes_;  // Also those whose step is running.
  ReclaimThread thread_;
};

}  // namespace cellfs::volume
