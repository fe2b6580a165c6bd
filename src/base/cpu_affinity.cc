#include "base/cpu_affinity.h"

#include <sched.h>
#include <unistd.h>

#include <array>
#include <atomic>

#include "base/result.h"

namespace cellfs {
namespace {

constexpr Duration kMinMigrationInterval = 3ms;

struct alignas(64) BusyPeriod {
  std::atomic<TimePoint> start_time = TimePoint::max();
};
std::array<BusyPeriod, CPU_SETSIZE> busy_periods_by_cpu;
std::atomic<bool> are_cpus_divided = false;
thread_local BusyPeriod* own_busy_period = nullptr;  // Of a pinned thread.

cpu_set_t get_process_cpus() {
  cpu_set_t cpus;
  CHECK(sched_getaffinity(getpid(), sizeof(cpus), &cpus) == 0);
  return cpus;
}

}  // namespace

void pin_thread(size_t index) {
  cpu_set_t cpus = get_process_cpus();
  index %= CPU_COUNT(&cpus);
  for (size_t cpu = 0, cpu_index = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpus) && cpu_index++ != index) CPU_CLR(cpu, &cpus);
    if (CPU_ISSET(cpu, &cpus)) own_busy_period = &busy_periods_by_cpu[cpu];
  }
  sched_setaffinity(0, sizeof(cpus), &cpus);
}

void unpin_thread() { confine_thread(0, 0); }

void confine_thread(pid_t thread_id, size_t first_index) {
  cpu_set_t cpus = get_process_cpus();
  for (size_t cpu = 0, cpu_index = 0; cpu < CPU_SETSIZE && cpu_index < first_index; ++cpu) {
    cpu_index += CPU_ISSET(cpu, &cpus) ? 1 : 0;
    CPU_CLR(cpu, &cpus);
  }
  sched_setaffinity(thread_id, sizeof(cpus), &cpus);
}

void set_cpu_division(bool is_divided) { are_cpus_divided = is_divided; }

void report_busy_period(TimePoint start_time) {
  if (own_busy_period != nullptr)
    own_busy_period->start_time.store(start_time, std::memory_order_relaxed);
}

void leave_busy_cpu(TimePoint now) {
  thread_local TimePoint next_attempt_time;
  const TimePoint start_time =
      busy_periods_by_cpu[static_cast<size_t>(sched_getcpu()) % CPU_SETSIZE].start_time;
  if (start_time > now - kMinMigrationInterval || now < next_attempt_time || are_cpus_divided)
    return;
  next_attempt_time = now + kMinMigrationInterval;

  const cpu_set_t cpus = get_process_cpus();
  cpu_set_t target{};
  TimePoint latest_start_time = start_time + (now - start_time) / 2;
  for (size_t cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (!CPU_ISSET(cpu, &cpus)) continue;
    if (const TimePoint time = busy_periods_by_cpu[cpu].start_time; time > latest_start_time) {
      latest_start_time = time;
      CPU_ZERO(&target);
      CPU_SET(cpu, &target);
    }
  }
  if (CPU_COUNT(&target) == 0) return;
  sched_setaffinity(0, sizeof(target), &target);
  sched_setaffinity(0, sizeof(cpus), &cpus);
}

}  // namespace cellfs
