#include "fileserver/calls/disk_reader.h"

#include "base/thread_priority.h"
#include "sched/parameters.h"
#include "store/thread_usage.h"

namespace cellfs::fileserver {

store::DiskDemand make_disk_demand(const rpc::Call& call, store::DiskDirection direction,
                                   int64_t byte_count) {
  return {static_cast<uint32_t>(call.get_identity().user), direction, byte_count};
}

DiskReader::DiskReader(store::DiskQueue& queue)
    : queue_(queue),
      light_threads_("read", sched::kMaxDiskReadCount),
      heavy_threads_("heavy-read", sched::kMaxDiskReadCount) {}

void DiskReader::submit_read(const store::DiskDemand& demand, TimePoint arrival_time,
                             std::move_only_function<void(Result<>)> work) {
  queue_.request_permit(demand, arrival_time, [this, work = std::move(work)](auto result) mutable {
    if (!result) return work(std::unexpected(std::move(result).error()));
    ThreadPool& threads = (*result)->is_for_light_user() ? light_threads_ : heavy_threads_;
    threads.post([work = std::move(work), permit = *std::move(result)]() mutable {
      if (!permit->is_for_light_user()) set_thread_priority(ThreadPriority::kLowest);
      const int64_t previous_bytes = store::read_thread_usage().read_bytes;
      work({});
      permit->transferred_bytes = store::read_thread_usage().read_bytes - previous_bytes;
    });
  });
}

}  // namespace cellfs::fileserver
