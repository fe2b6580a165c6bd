#pragma once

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
    get_pool(partition, kind).post([this, &partition, kind, &work, completion] {
      if (kind != WorkKind::kUrgent) {
        store::set_background_account(
            &partition.get_storage().get_disk_queue(),
            kind == WorkKind::kFill ? sched::kUrgentAccount : sched::kMaintenanceAccount);
      }
      if (kind == WorkKind::kDump || kind == WorkKind::kCheck) store::mark_nightly_thread();
      loop_.post(
          [completion, value = work()]() mutable { completion.set_value(std::move(value)); });
      store::yield_to_users();
    });
    co_return co_await completion;
  }

 private:
  static constexpr size_t kThreadsPerPool = 4;

  ThreadPool& get_pool(const ServedPartition& partition, WorkKind kind) {
    return pools_.try_emplace({partition.get_index(), kind}, "maintenance", kThreadsPerPool)
        .first->second;
  }

  EventLoop& loop_;
  std::map<std::pair<size_t, WorkKind>, ThreadPool> pools_;
};

}  // namespace cellfs::fileserver
