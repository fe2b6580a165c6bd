#include "base/cpu_affinity.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "base/thread_pool.h"

namespace cellfs {
namespace {

// Whether a thread leaves the first CPU, given for how long its loop and the others have been busy.
bool leaves_first_cpu(Duration first_busy_time, Duration other_busy_time) {
  const size_t cpu_count = get_cpu_count();
  bool has_left = false;
  std::thread([&] {
    const TimePoint now{1h};
    const auto report = [&](TimePoint first_start_time, TimePoint other_start_time) {
      for (size_t index = cpu_count; index-- > 0;) {
        pin_thread(index);
        report_busy_period(index == 0 ? first_start_time : other_start_time);
      }
    };
    report(now - first_busy_time, now - other_busy_time);
    leave_busy_cpu(now);
    cpu_set_t cpus;
    ASSERT_EQ(sched_getaffinity(0, sizeof(cpus), &cpus), 0);
    has_left = CPU_COUNT(&cpus) > 1;  // A migration ends the pinning.
    report(TimePoint::max(), TimePoint::max());
  }).join();
  return has_left;
}

TEST(CpuAffinityTest, LeavesOnlyALoopThatIsMuchBusierThanAnother) {
  if (get_cpu_count() < 2) GTEST_SKIP() << "needs two CPUs";
  EXPECT_TRUE(leaves_first_cpu(100ms, 10ms));
  EXPECT_FALSE(leaves_first_cpu(100ms, 80ms));
  EXPECT_FALSE(leaves_first_cpu(1ms, 0ms));
}

}  // namespace
}  // namespace cellfs
