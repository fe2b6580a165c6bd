// How a background thread shares its disk and the CPUs with users. All of it concerns the calling
// thread, and does nothing on a thread that has not called set_background_account.
#pragma once

#include <atomic>
#include <functional>

#include "base/file.h"
#include "store/disk_queue.h"

namespace cellfs::store {

// Lowers the thread's priority, and charges its later I/O to `account` of `queue`, which is null if
// it does none. With sched::kMaintenanceAccount, sched::CpuBudget also limits its CPU time.
void set_background_account(DiskQueue* queue, sched::DiskAccountId account);

// For the threads of dumps and checks, whose rate sched::CpuBudget limits on a saturated server.
// yield_to_users then updates `progress_time`, which must outlive the thread.
void mark_nightly_thread(std::atomic<TimePoint>& progress_time);
void record_nightly_progress(int64_t byte_count);

// Waits until the thread's I/O is within its share. After each sched::kBackgroundQuantum of CPU
// time, it does so for that too, and lets other threads run. Long computations call it often,
// because the kernel alone would preempt them only at its tick.
void yield_to_users();

// File::read_at. A background thread first waits for a permit.
Result<size_t> read_in_turn(const File& file, uint64_t offset, std::span<char> buffer);

struct FileRange {
  std::shared_ptr<const File> file;
  uint64_t offset = 0;
  int64_t size = 0;
};

// Blocks until `ranges` are in the page cache, with several reads in flight under each permit.
// Errors are left to the later reads.
void prefetch_ranges(std::span<const FileRange> ranges);

// Charges the thread for bytes that the log's threads write for it.
void record_background_write(int64_t byte_count);

// Calls `read` with each index below `count`, and returns the first error. An urgent thread uses
// several threads, whose reads are charged to it, because one would wait for each read in turn.
Result<> read_concurrently(size_t count, const std::function<Result<>(size_t)>& read);

// Calls visit(begin, end) for parts of [0, item_count), whose items each take a lookup in the
// tables, and returns the first error. A transfer's thread uses several threads with its account,
// since one would wait for each read in turn.
Result<> visit_in_parallel(size_t item_count, const std::function<Result<>(size_t, size_t)>& visit);

// Postpones those waits while the thread holds a lock that users may need.
class NoWaitScope {
 public:
  NoWaitScope();
  NoWaitScope(const NoWaitScope&) = delete;
  ~NoWaitScope();
};

}  // namespace cellfs::store
