#pragma once

#include <map>
#include <mutex>

#include "base/thread_priority.h"
#include "fileserver/served_partition.h"
#include "fileserver/volumes/pacer.h"
#include "rpc/event_loop.h"

namespace cellfs::fileserver {

enum class WorkKind {
  kDump,
  kCheck,
  kTransfer,  // Releases, moves and restores.
  kUrgent,    // Users wait for it, so it is not paced.
};

// The threads that run blocking maintenance work. Each partition has its own for each kind of work,
// so neither a stuck disk nor a long check delays anything else. Used on the manager's loop.
class Workers {
 public:
  Workers(rpc::EventLoop& loop, size_t cpu_count) : loop_(loop), pacer_(cpu_count) {}

  template <typename Work, typename T = std::invoke_result_t<Work>>
  Task<T> run_work(const ServedPartition& partition, WorkKind kind, Work work) {
    const Completion<T> completion;
    get_pool(partition, kind).post([this, kind, &work, completion] {
      if (kind != WorkKind::kUrgent) set_thread_priority(ThreadPriority::kLow);
      loop_.post(
          [completion, value = work()]() mutable { completion.set_value(std::move(value)); });
      if (kind != WorkKind::kUrgent) yield_to_users();
    });
    co_return co_await completion;
  }

  // On a worker thread: sleeps in proportion to the CPU time that it used since the last call.
  void yield_to_users();
  // Charges maintenance for a chunk that an event loop sends or receives. Thread-safe.
  void charge_transport(size_t byte_count);
  // Call periodically with the number of file calls so far.
  void sample_load(uint64_t call_count);

 private:
  struct LoadSample {
    TimePoint time;
    Duration cpu_time{};
    uint64_t call_count = 0;
  };

  ThreadPool& get_pool(const ServedPartition& partition, WorkKind kind);

  rpc::EventLoop& loop_;
  LoadSample last_sample_;
  std::mutex mutex_;
  Pacer pacer_;  // Guarded by mutex_.
  std::map<std::pair<size_t, WorkKind>, ThreadPool> pools_;
};

}  // namespace cellfs::fileserver
