#pragma once

#include <functional>

#include "base/thread_pool.h"
#include "rpc/server/server.h"
#include "store/disk_queue.h"

namespace cellfs::fileserver {

store::DiskDemand make_disk_demand(const rpc::Call& call, store::DiskDirection direction,
                                   int64_t byte_count);

// The threads that run the calls which read from one disk. Thread-safe.
class DiskReader {
 public:
  explicit DiskReader(store::DiskQueue& queue);

  // `work` runs once: with success on one of the threads, where it may block, or else with kBusy on
  // any thread, where it must not. The demand is an estimate.
  void submit_read(const store::DiskDemand& demand, TimePoint arrival_time,
                   std::move_only_function<void(Result<>)> work);

 private:
  store::DiskQueue& queue_;
  // Each has a thread for every permit, so a stuck disk holds no call that could still be refused.
  ThreadPool light_threads_;
  ThreadPool heavy_threads_;  // Large reads are mostly CPU time, so these have a low priority.
};

}  // namespace cellfs::fileserver
