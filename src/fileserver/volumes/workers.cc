#include "fileserver/volumes/workers.h"

#include "base/cpu_time.h"
#include "base/poll_window.h"
#include "base/saturation.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kThreadsPerPool = 4;
constexpr Duration kSampleInterval = 100ms;
// Estimates of TLS, socket and thread wake-up costs.
constexpr Duration kCallCost = 50us;
constexpr Duration kByteCost = 1ns;

}  // namespace

void Workers::yield_to_users() {
  thread_local Duration charged_time{};
  const Duration cpu_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  std::unique_lock lock(mutex_);
  const TimePoint now = Clock::now();
  const Duration delay =
      pacer_.charge_work(cpu_time - charged_time, now, is_process_saturated(now));
  lock.unlock();
  charged_time = cpu_time;
  std::this_thread::sleep_for(delay);
}

void Workers::charge_transport(size_t byte_count) {
  const std::scoped_lock lock(mutex_);
  pacer_.charge_work(kCallCost + byte_count * kByteCost, Clock::now());
}

void Workers::sample_load(uint64_t call_count) {
  const TimePoint now = Clock::now();
  if (now - last_sample_.time < kSampleInterval) return;
  // A polling thread yields its CPU on demand, so that time is available to maintenance.
  const Duration busy_time =
      read_cpu_time(CLOCK_PROCESS_CPUTIME_ID) - PollWindow::get_total_idle_time();
  const LoadSample sample{now, busy_time, call_count};
  const LoadSample previous = std::exchange(last_sample_, sample);
  const std::scoped_lock lock(mutex_);
  pacer_.observe_load(now - previous.time, sample.cpu_time - previous.cpu_time,
                      call_count - previous.call_count);
}

ThreadPool& Workers::get_pool(const ServedPartition& partition, WorkKind kind) {
  return pools_.try_emplace({partition.get_index(), kind}, "maintenance", kThreadsPerPool)
      .first->second;
}

}  // namespace cellfs::fileserver
