#include "runtime/cpu_partition.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>

#include "base/cpu_affinity.h"
#include "base/result.h"
#include "base/thread_priority.h"

namespace cellfs {
namespace {

constexpr Duration kSampleInterval = 200ms;
// Of the loops' CPUs. If the other threads become the bottleneck, the loops fall below the second.
constexpr double kConfinementUtilization = 0.7;
constexpr double kReleaseUtilization = 0.6;

}  // namespace

CpuPartition::CpuPartition(EventLoop& timer_loop, size_t loop_count)
    : loops_(loop_count), timer_(timer_loop) {
  if (loop_count < get_cpu_count())
    timer_.start_at(Clock::now() + kSampleInterval, [this] { sample_utilization(); });
}

bool CpuPartition::applies_to(size_t loop_count) {
  const size_t cpu_count = get_cpu_count();
  return loop_count >= compute_loop_count(cpu_count) && loop_count <= cpu_count;
}

void CpuPartition::pin_loop(size_t index) {
  CHECK(pthread_getcpuclockid(pthread_self(), &loops_[index].cpu_clock) == 0);
  loops_[index].thread_id = gettid();
  pin_thread(index);
  set_thread_priority(ThreadPriority::kEventLoop);
}

void CpuPartition::sample_utilization() {
  const TimePoint now = Clock::now();
  timer_.start_at(now + kSampleInterval, [this] { sample_utilization(); });
  Duration cpu_time{0};
  for (const Loop& loop : loops_) {
    timespec time{};
    if (loop.thread_id == 0 || clock_gettime(loop.cpu_clock, &time) != 0) return;
    cpu_time += Duration(to_nanoseconds(time));
  }
  update_confinement(to_seconds(cpu_time - std::exchange(sampled_cpu_time_, cpu_time)) /
                     to_seconds(now - std::exchange(sample_time_, now)) / loops_.size());
}

void CpuPartition::update_confinement(double utilization) {
  const bool was_confined = std::exchange(
      is_confined_, utilization > (is_confined_ ? kReleaseUtilization : kConfinementUtilization));
  // It is repeated for threads that have started or have moved themselves meanwhile.
  if (is_confined_ || was_confined) set_affinity_of_other_threads(is_confined_ ? loops_.size() : 0);
}

void CpuPartition::set_affinity_of_other_threads(size_t first_cpu_index) const {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end;
       entry.increment(error)) {
    const auto thread_id = static_cast<pid_t>(std::stol(entry->path().filename()));
    const bool is_loop =
        std::ranges::any_of(loops_, [&](const Loop& loop) { return loop.thread_id == thread_id; });
    // The main thread's affinity defines the process's CPUs.
    if (!is_loop && thread_id != getpid()) confine_thread(thread_id, first_cpu_index);
  }
}

}  // namespace cellfs
