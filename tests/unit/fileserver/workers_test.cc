#include "fileserver/volumes/workers.h"

#include <future>
#include <thread>

#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

TEST(WorkersTest, StallOfAnEarlierCheckDoesNotCountForALaterOne) {
  const TemporaryDirectory directory;
  const auto partition = get_value(ServedPartition::open(
      {.directory = directory.get_path() / "data"}, 0, directory.get_path(), "key"));
  EventLoop loop;
  Workers workers(loop);
  std::promise<bool> result;
  const TimePoint first_start_time = Clock::now();
  spawn_task(workers.run_work(*partition, WorkKind::kCheck,
                              [future = result.get_future().share()] { return future.get(); }),
             [&loop](bool /*result*/) { loop.stop(); });
  std::this_thread::sleep_for(50ms);

  const TimePoint second_start_time = Clock::now();
  const Duration duration =
      workers.get_stall_duration(*partition, WorkKind::kCheck, second_start_time);
  EXPECT_LE(duration, Clock::now() - second_start_time);
  EXPECT_GE(workers.get_stall_duration(*partition, WorkKind::kCheck, first_start_time), 50ms);

  result.set_value(true);
  loop.run();
}

}  // namespace
}  // namespace cellfs::fileserver
