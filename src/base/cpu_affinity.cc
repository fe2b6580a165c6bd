#include "base/cpu_affinity.h"

#include <sched.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <numeric>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

namespace cellfs {
namespace {

constexpr Duration kRotationInterval = 2ms;
constexpr size_t kNegligibleBacklog = 8;

struct alignas(64) Backlog {
  std::atomic<size_t> connection_count = 0;
};
std::array<Backlog, CPU_SETSIZE> backlogs_by_cpu;

cpu_set_t get_process_cpus() {
  cpu_set_t cpus;
  CHECK(sched_getaffinity(getpid(), sizeof(cpus), &cpus) == 0);
  return cpus;
}

// Indexed like pin_thread.
std::vector<size_t> list_backlogs() {
  const cpu_set_t cpus = get_process_cpus();
  std::vector<size_t> backlogs;
  for (size_t cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpus)) backlogs.push_back(backlogs_by_cpu[cpu].connection_count);
  }
  return backlogs;
}

}  // namespace

bool is_restricted_to_cpus(size_t cpu_count) {
  const cpu_set_t cpus = get_process_cpus();
  return std::cmp_equal(CPU_COUNT(&cpus), cpu_count) &&
         std::cmp_less(cpu_count, sysconf(_SC_NPROCESSORS_ONLN));
}

void pin_thread(size_t index) {
  cpu_set_t cpus = get_process_cpus();
  index %= CPU_COUNT(&cpus);
  for (size_t cpu = 0, cpu_index = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpus) && cpu_index++ != index) CPU_CLR(cpu, &cpus);
  }
  sched_setaffinity(0, sizeof(cpus), &cpus);
}

void unpin_thread() {
  const cpu_set_t cpus = get_process_cpus();
  sched_setaffinity(0, sizeof(cpus), &cpus);
}

void report_backlog(size_t connection_count) {
  thread_local size_t cpu = 0;
  thread_local size_t reported_count = 0;
  backlogs_by_cpu[cpu].connection_count -= std::exchange(reported_count, connection_count);
  cpu = static_cast<size_t>(sched_getcpu()) % CPU_SETSIZE;
  backlogs_by_cpu[cpu].connection_count += connection_count;
}

void rotate_thread_cpu() {
  thread_local size_t index = gettid();
  thread_local TimePoint next_time;
  const TimePoint now = Clock::now();
  if (now < next_time) return;
  next_time = now + kRotationInterval;
  const std::vector<size_t> backlogs = list_backlogs();
  const size_t mean_backlog = std::reduce(backlogs.begin(), backlogs.end()) / backlogs.size();
  const size_t max_backlog = mean_backlog + mean_backlog / 4 + kNegligibleBacklog;
  ++index;
  while (backlogs[index % backlogs.size()] > max_backlog) ++index;
  pin_thread(index);
  unpin_thread();
}

}  // namespace cellfs
