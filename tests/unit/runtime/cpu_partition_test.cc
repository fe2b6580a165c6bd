#include "runtime/cpu_partition.h"

#include <sched.h>

#include <set>

#include "base/cpu_affinity.h"
#include "support/testing.h"

namespace cellfs {
namespace {

std::set<int> list_current_cpus() {
  cpu_set_t mask;
  EXPECT_EQ(sched_getaffinity(0, sizeof(mask), &mask), 0);
  std::set<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.insert(cpu);
  }
  return cpus;
}

std::set<int> list_cpus(LoopThread& thread) {
  std::promise<std::set<int>> cpus;
  std::future<std::set<int>> result = cpus.get_future();
  thread.get_loop().post(
      [cpus = std::move(cpus)]() mutable { cpus.set_value(list_current_cpus()); });
  return result.get();
}

TEST(CpuPartitionTest, OtherThreadsLeaveTheCpuOfALoopOnlyWhileItIsBusy) {
  const std::set<int> all_cpus = list_current_cpus();
  if (all_cpus.size() < 2) GTEST_SKIP() << "needs two CPUs";
  const std::set<int> loop_cpus = {*all_cpus.begin()};
  const std::set<int> other_cpus(std::next(all_cpus.begin()), all_cpus.end());
  EventLoop timer_loop;
  CpuPartition partition(timer_loop, 1);
  LoopThread pinned_thread("pinned");
  LoopThread other_thread("other");
  pinned_thread.get_loop().post([&] { partition.pin_loop(0); });
  EXPECT_EQ(list_cpus(pinned_thread), loop_cpus);

  for (const auto& [utilization, is_confined] :
       {std::pair(0.65, false), {0.9, true}, {0.65, true}, {0.3, false}}) {
    partition.update_confinement(utilization);
    EXPECT_EQ(list_cpus(other_thread), is_confined ? other_cpus : all_cpus) << utilization;
    EXPECT_EQ(list_cpus(pinned_thread), loop_cpus);
    EXPECT_EQ(list_current_cpus(), all_cpus);
  }
}

TEST(CpuPartitionTest, SmallMachineHasALoopForEachCpu) {
  EXPECT_EQ(compute_loop_count(1), 1);
  EXPECT_EQ(compute_loop_count(3), 3);
  EXPECT_EQ(compute_loop_count(4), 3);
}

}  // namespace
}  // namespace cellfs
