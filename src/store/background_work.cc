#include "store/background_work.h"

#include <fcntl.h>

#include <algorithm>
#include <mutex>
#include <optional>
#include <ranges>
#include <thread>
#include <utility>

#include "base/cpu_affinity.h"
#include "base/cpu_time.h"
#include "base/saturation.h"
#include "base/thread_pool.h"
#include "base/thread_priority.h"
#include "sched/cpu_budget.h"
#include "sched/read_batch_size.h"
#include "store/thread_usage.h"

namespace cellfs::store {
namespace {

struct BackgroundThread {
  DiskQueue* queue = nullptr;
  sched::DiskAccountId account = 0;
  TimePoint next_yield_time;
  bool has_postponed_wait = false;
  ThreadUsage charged_usage = read_thread_usage();
  Duration charged_cpu_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  bool was_preempted = false;  // Since charged_cpu_time.
  Duration yield_cpu_time = charged_cpu_time;
  sched::ReadBatchSize batch_size;
  std::atomic<TimePoint>* progress_time = nullptr;  // Set on a nightly thread.
  int64_t nightly_bytes = 0;                        // Since charged_cpu_time.
};

thread_local std::optional<BackgroundThread> current_thread;
thread_local int no_wait_depth = 0;

void wait_for_disk(DiskDirection direction, int64_t transferred_bytes) {
  if (transferred_bytes == 0 || current_thread->queue == nullptr) return;
  current_thread->queue->charge_transfer({current_thread->account, direction, transferred_bytes});
  current_thread->queue->wait_for_permit({current_thread->account, direction});
}

void wait_for_cpu(Duration used_cpu_time) {
  const int64_t nightly_bytes = std::exchange(current_thread->nightly_bytes, 0);
  const bool was_preempted = std::exchange(current_thread->was_preempted, false);
  if (current_thread->account != sched::kMaintenanceAccount) return;
  static std::mutex mutex;
  static sched::CpuBudget budget(get_cpu_count());
  std::unique_lock lock(mutex);
  const TimePoint now = Clock::now();
  if (current_thread->progress_time != nullptr)
    used_cpu_time = budget.record_nightly_progress(nightly_bytes, used_cpu_time, now);
  if (!was_preempted) return;  // Time on a CPU that no other thread needed is free.
  TimePoint resume_time = budget.charge_time(used_cpu_time, now);
  if (nightly_bytes > 0 && is_process_saturated(now - sched::kLoadTimeConstant))
    resume_time = std::max(resume_time, budget.charge_nightly_bytes(nightly_bytes, now));
  lock.unlock();
  std::this_thread::sleep_for(resume_time - now);
}

bool can_wait_for_disk() {
  return current_thread && no_wait_depth == 0 && current_thread->queue != nullptr;
}

// Calls `read`, which makes `read_count` reads, under one permit.
void run_disk_request(int64_t byte_count, size_t read_count, const auto& read) {
  constexpr int64_t kPageBytes = 4 * kKiB;
  yield_to_users();
  BackgroundThread& thread = *current_thread;
  const DiskQueue::PermitPtr permit =
      thread.queue->wait_for_permit({thread.account, DiskDirection::kRead, byte_count});
  const TimePoint start_time = Clock::now();
  const int64_t previous_bytes = read_thread_usage().read_bytes;
  read();
  const int64_t device_bytes = read_thread_usage().read_bytes - previous_bytes;
  const int64_t device_read_count = std::min<int64_t>(read_count, device_bytes / kPageBytes);
  thread.batch_size.record_batch(device_read_count, Clock::now() - start_time);
  if (!permit) return;
  thread.charged_usage.read_bytes += device_bytes;
  // The scheduler adds the cost of the first read.
  permit->transferred_bytes =
      device_bytes + std::max<int64_t>(device_read_count - 1, 0) * sched::kDiskReadCostBytes;
}

void load_into_page_cache(std::span<const FileRange> ranges) {
  for (const auto& [file, offset, size] : ranges)
    posix_fadvise(file->get_descriptor(), offset, size, POSIX_FADV_WILLNEED);
  char last_byte = 0;
  for (const auto& [file, offset, size] : std::views::reverse(ranges))
    std::ignore = file->read_at(offset + size - 1, {&last_byte, 1});
}

}  // namespace

void set_background_account(DiskQueue* queue, sched::DiskAccountId account) {
  if (!current_thread) {
    set_thread_priority(ThreadPriority::kLow);
    current_thread.emplace();
  }
  current_thread->queue = queue;
  current_thread->account = account;
}

void mark_nightly_thread(std::atomic<TimePoint>& progress_time) {
  if (current_thread) current_thread->progress_time = &progress_time;
}

void record_nightly_progress(int64_t byte_count) {
  if (current_thread && current_thread->progress_time != nullptr)
    current_thread->nightly_bytes += byte_count;
}

void yield_to_users() {
  if (!current_thread || Clock::now() < current_thread->next_yield_time) return;
  BackgroundThread& thread = *current_thread;
  const Duration cpu_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  // A thread that has just waited for the disk and then for a CPU must not lose that CPU at once.
  const bool has_used_quantum = cpu_time >= thread.yield_cpu_time + sched::kBackgroundQuantum;
  if (has_used_quantum) {
    leave_busy_cpu(Clock::now());
    std::this_thread::yield();
    thread.yield_cpu_time = cpu_time;
  }
  thread.has_postponed_wait = no_wait_depth > 0;
  if (!thread.has_postponed_wait) {
    const ThreadUsage previous = std::exchange(thread.charged_usage, read_thread_usage());
    const ThreadUsage& usage = thread.charged_usage;
    thread.was_preempted |= usage.preemption_count != previous.preemption_count;
    if (cpu_time >= thread.charged_cpu_time + sched::kBackgroundQuantum)
      wait_for_cpu(cpu_time - std::exchange(thread.charged_cpu_time, cpu_time));
    wait_for_disk(DiskDirection::kRead, usage.read_bytes - previous.read_bytes);
    wait_for_disk(DiskDirection::kWrite, usage.written_bytes - previous.written_bytes);
  }
  const TimePoint now = Clock::now();
  thread.next_yield_time = now + sched::kBackgroundQuantum - (cpu_time - thread.yield_cpu_time);
  if (thread.progress_time != nullptr) *thread.progress_time = now;
}

Result<size_t> read_in_turn(const File& file, uint64_t offset, std::span<char> buffer) {
  if (!can_wait_for_disk()) return file.read_at(offset, buffer);
  Result<size_t> size;
  run_disk_request(std::ssize(buffer), 1, [&] { size = file.read_at(offset, buffer); });
  return size;
}

void prefetch_ranges(std::span<const FileRange> ranges) {
  while (!ranges.empty() && can_wait_for_disk()) {
    const size_t max_count = std::min(ranges.size(), current_thread->batch_size.get_read_count());
    size_t count = 0;
    int64_t byte_count = 0;
    while (count < max_count && byte_count < sched::kMaxBatchReadBytes)
      byte_count += ranges[count++].size + sched::kDiskReadCostBytes;
    run_disk_request(byte_count, count, [&] { load_into_page_cache(ranges.first(count)); });
    ranges = ranges.subspan(count);
  }
}

void record_background_write(int64_t byte_count) {
  if (current_thread) current_thread->charged_usage.written_bytes -= byte_count;
}

Result<> read_concurrently(size_t count, const std::function<Result<>(size_t)>& read) {
  constexpr size_t kMaxThreadCount = 8;
  constexpr size_t kMinReadsPerThread = 4;
  std::vector<Result<>> results(count);
  std::atomic<size_t> next_index = 0;
  std::atomic<int64_t> helper_bytes = 0;
  const auto run_reads = [&] {
    for (size_t index = next_index++; index < count; index = next_index++)
      results[index] = read(index);
  };
  const bool is_urgent = current_thread && current_thread->account == sched::kUrgentAccount;
  std::vector<std::jthread> helpers;  // They inherit the thread's priority.
  while (is_urgent && helpers.size() + 1 < std::min(kMaxThreadCount, count / kMinReadsPerThread)) {
    helpers.emplace_back([&] {
      run_reads();
      helper_bytes += read_thread_usage().read_bytes;
    });
  }
  run_reads();
  helpers.clear();
  if (is_urgent) current_thread->charged_usage.read_bytes -= helper_bytes;
  for (const Result<>& result : results) TRY(result);
  return {};
}

Result<> visit_in_parallel(size_t item_count,
                           const std::function<Result<>(size_t, size_t)>& visit) {
  constexpr size_t kMaxPartCount = 4;
  constexpr size_t kMinPartItemCount = 256;  // Starting a thread costs as much as ten.
  const size_t part_count = std::min(kMaxPartCount, item_count / kMinPartItemCount);
  if (part_count < 2 || !can_wait_for_disk() || current_thread->progress_time != nullptr)
    return visit(0, item_count);
  std::vector<Result<>> results(part_count);
  const auto visit_part = [&, queue = current_thread->queue,
                           account = current_thread->account](size_t index) {
    set_background_account(queue, account);
    results[index] = visit(item_count * index / part_count, item_count * (index + 1) / part_count);
  };
  std::vector<std::jthread> threads;
  for (size_t index = 1; index < part_count; ++index) threads.emplace_back(visit_part, index);
  visit_part(0);
  threads.clear();
  for (const Result<>& result : results) TRY(result);
  return {};
}

NoWaitScope::NoWaitScope() { ++no_wait_depth; }

NoWaitScope::~NoWaitScope() {
  if (--no_wait_depth == 0 && current_thread &&
      std::exchange(current_thread->has_postponed_wait, false))
    current_thread->next_yield_time = {};
}

}  // namespace cellfs::store
