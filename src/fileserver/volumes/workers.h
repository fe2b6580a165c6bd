#pragma once

#include <algorithm>
#include <atomic>
#include <map>

#include "base/thread_pool.h"
#include "fileserver/served_partition.h"
#include "runtime/event_loop.h"
#include "store/background_work.h"

namespace cellfs::fileserver {

enum class WorkKind {
  kDump,
  kCheck,
  kTransfer,  // Releases, moves and restores.
  kUrgent,    // It is short and users wait for it, so it does not queue.
  kFill,      // Of a temporary copy. Users wait for it, so it does not queue behind maintenance.
};

// The threads that run blocking maintenance work. Each partition has its own for each kind of work,
// so neither a stuck disk nor a long check delays anything else. Used on the manager's loop.
class Workers {
 public:
  explicit Workers(EventLoop& loop) : loop_(loop) {}

  template <typename Work, typename T = std::invoke_result_t<Work>>
  Task<T> run_work(const ServedPartition& partition, WorkKind kind, Work work) {
    const Completion<T> completion;
    Pool& pool = pools_[{partition.get_index(), kind}];
    if (pool.pending_count++ < kThreadsPerPool) pool.progress_time = Clock::now();
    pool.threads.post([this, &partition, kind, &work, completion, &pool] {
      if (kind != WorkKind::kUrgent) {
        store::set_background_account(
            &partition.get_storage().get_disk_queue(),
            kind == WorkKind::kFill ? sched::kUrgentAccount : sched::kMaintenanceAccount);
      }
      if (kind == WorkKind::kDump || kind == WorkKind::kCheck)
        store::mark_nightly_thread(pool.progress_time);
      loop_.post([completion, &pool, value = work()]() mutable {
        --pool.pending_count;
        completion.set_value(std::move(value));
      });
      store::yield_to_users();
    });
    co_return co_await completion;
  }

  // For how long pending dumps or checks of the partition have all been blocked. While a thread
  // is free, only the time since `start_time` counts, because earlier work can hang forever.
  Duration get_stall_duration(const ServedPartition& partition, WorkKind kind,
                              TimePoint start_time) const {
    const auto pool = pools_.find({partition.get_index(), kind});
    if (pool == pools_.end() || pool->second.pending_count == 0) return {};
    const TimePoint progress_time = pool->second.progress_time;
    const bool has_free_thread = pool->second.pending_count < kThreadsPerPool;
    return Clock::now() - (has_free_thread ? std::max(start_time, progress_time) : progress_time);
  }

 private:
  static constexpr size_t kThreadsPerPool = 4;

  struct Pool {
    size_t pending_count = 0;
    std::atomic<TimePoint> progress_time;
    ThreadPool threads{"maintenance", kThreadsPerPool};  // Last, because they use progress_time.
  };

  EventLoop& loop_;
  std::map<std::pair<size_t, WorkKind>, Pool> pools_;
};

}  // namespace cellfs::fileserver
