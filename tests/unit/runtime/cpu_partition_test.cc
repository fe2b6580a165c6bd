#include "runtime/cpu_partition.h"

#include <sched.h>

#include <set>

#include "base/cpu_affinity.h"
#include "runtime/event_loop.h"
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

TEST(CpuPartitionTest, OtherThreadsLeaveTheCpuOfALoopOnlyWhileLightAndHeavyUsersShareIt) {
  const std::set<int> all_cpus = list_current_cpus();
  if (all_cpus.size() < 2) GTEST_SKIP() << "needs two CPUs";
  const std::set<int> loop_cpus = {*all_cpus.begin()};
  const std::set<int> other_cpus(std::next(all_cpus.begin()), all_cpus.end());
  CpuPartition partition(1);
  LoopThread pinned_thread("pinned");
  LoopThread other_thread("other");
  pinned_thread.get_loop().post([&] { partition.pin_loop(0); });
  EXPECT_EQ(list_cpus(pinned_thread), loop_cpus);

  const std::vector<std::tuple<std::string, CpuPartition::Demand, bool>> steps = {
      {"light users alone", {0.5, 0, 0}, false},
      {"a heavy user alone", {0, 0.9, 1}, false},
      {"light users need all CPUs", {0.7, 0.3, 1}, false},
      {"both kinds", {0.4, 0.5, 1}, true},
      {"hysteresis", {0.7, 0.3, 1}, true},
      {"everybody is heavy", {0.4, 0.5, 500}, false},
      {"both kinds again", {0.4, 0.5, 1}, true},
      {"the overload has ended", {0.4, 0.1, 0}, false}};
  for (const auto& [description, demand, is_confined] : steps) {
    partition.update_division(demand);
    EXPECT_EQ(list_cpus(other_thread), is_confined ? other_cpus : all_cpus) << description;
    EXPECT_EQ(list_cpus(pinned_thread), loop_cpus);
    EXPECT_EQ(list_current_cpus(), all_cpus);
  }
}

TEST(CpuPartitionTest, DivisionDeactivatesTheLastQuarterOfTheLoops) {
  const size_t cpu_count = get_cpu_count();
  if (cpu_count < 4) GTEST_SKIP() << "needs four CPUs";
  const CpuPartition::Demand overload{0.2 * cpu_count, 0.7 * cpu_count, 1};
  CpuPartition partition(cpu_count);
  EXPECT_EQ(partition.update_division({}), std::nullopt);
  EXPECT_EQ(partition.update_division(overload), cpu_count - cpu_count / 4);
  EXPECT_EQ(partition.update_division(overload), std::nullopt);
  EXPECT_EQ(partition.update_division({}), cpu_count);
}

TEST(CpuPartitionTest, SmallMachineHasALoopForEachCpu) {
  EXPECT_EQ(compute_loop_count(1), 1);
  EXPECT_EQ(compute_loop_count(3), 3);
  EXPECT_EQ(compute_loop_count(4), 3);
}

}  // namespace
}  // namespace cellfs
