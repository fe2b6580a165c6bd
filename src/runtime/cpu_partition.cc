#include "runtime/cpu_partition.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "base/cpu_affinity.h"
#include "base/thread_pool.h"
#include "base/thread_priority.h"

namespace cellfs {
namespace {

// These three are fractions of the dedicated loops' CPUs.
constexpr double kMinHeavyUtilization = 0.2;
constexpr double kMinLightUtilization = 0.01;
constexpr double kMaxLightUtilization = 0.65;
// More are ordinary users with a backlog, which the capacity of all loops ends soonest.
constexpr double kMaxHeavyUsersPerLoop = 8;
// Widens all of these bounds while the CPUs are divided.
constexpr double kHysteresisFactor = 1.2;

}  // namespace

CpuPartition::CpuPartition(size_t loop_count)
    : loop_thread_ids_(loop_count),
      dedicated_loop_count_(std::min(loop_count, compute_loop_count(get_cpu_count()))) {}

bool CpuPartition::applies_to(size_t loop_count) {
  const size_t cpu_count = get_cpu_count();
  return loop_count >= compute_loop_count(cpu_count) && loop_count <= cpu_count;
}

void CpuPartition::pin_loop(size_t index) {
  loop_thread_ids_[index] = gettid();
  pin_thread(index);
  set_thread_priority(ThreadPriority::kEventLoop);
}

bool CpuPartition::should_divide(const Demand& demand) const {
  const double factor = is_divided_ ? kHysteresisFactor : 1;
  const double light_utilization = demand.light_cpu_count / dedicated_loop_count_;
  return dedicated_loop_count_ < get_cpu_count() &&
         demand.heavy_cpu_count / dedicated_loop_count_ > kMinHeavyUtilization / factor &&
         light_utilization > kMinLightUtilization / factor &&
         light_utilization < kMaxLightUtilization * factor &&
         demand.heavy_users_per_loop < kMaxHeavyUsersPerLoop * factor;
}

std::optional<size_t> CpuPartition::update_division(const Demand& demand) {
  const bool was_divided = std::exchange(is_divided_, should_divide(demand));
  set_cpu_division(is_divided_);
  // It is repeated for threads that have started or have moved themselves meanwhile.
  if (is_divided_ || was_divided)
    set_affinity_of_other_threads(is_divided_ ? dedicated_loop_count_ : 0);
  if (is_divided_ == was_divided) return std::nullopt;
  return is_divided_ ? dedicated_loop_count_ : loop_thread_ids_.size();
}

void CpuPartition::set_affinity_of_other_threads(size_t first_cpu_index) const {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end;
       entry.increment(error)) {
    const auto thread_id = static_cast<pid_t>(std::stol(entry->path().filename()));
    const bool is_loop =
        std::ranges::any_of(loop_thread_ids_, [&](pid_t id) { return id == thread_id; });
    // The main thread's affinity defines the process's CPUs.
    if (!is_loop && thread_id != getpid()) confine_thread(thread_id, first_cpu_index);
  }
}

}  // namespace cellfs
