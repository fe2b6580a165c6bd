#include "base/cpu_affinity.h"

#include <sched.h>
#include <unistd.h>

#include <utility>

#include "base/clock.h"
#include "base/result.h"

namespace cellfs {
namespace {

constexpr Duration kRotationInterval = 2ms;

cpu_set_t get_process_cpus() {
  cpu_set_t cpus;
  CHECK(sched_getaffinity(getpid(), sizeof(cpus), &cpus) == 0);
  return cpus;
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

void rotate_thread_cpu() {
  thread_local size_t index = gettid();
  thread_local TimePoint next_time;
  const TimePoint now = Clock::now();
  if (now < next_time) return;
  next_time = now + kRotationInterval;
  pin_thread(++index);
  unpin_thread();
}

}  // namespace cellfs
