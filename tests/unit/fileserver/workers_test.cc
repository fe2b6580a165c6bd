#include "fileserver/volumes/workers.h"

#include <future>
#include <thread>

#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

class WorkersTest : public ::testing::Test {
 protected:
  ~WorkersTest() override {
    result_.set_value(true);
    loop_.run();
  }

  void start_blocked_check() {
    ++pending_count_;
    spawn_task(workers_.run_work(*partition_, WorkKind::kCheck,
                                 [future = future_] { return future.get(); }),
               [this](bool /*result*/) {
                 if (--pending_count_ == 0) loop_.stop();
               });
  }

  Duration get_stall_duration(TimePoint start_time) const {
    return workers_.get_stall_duration(*partition_, WorkKind::kCheck, start_time);
  }

  void expect_no_stall_before(TimePoint start_time) const {
    const Duration duration = get_stall_duration(start_time);
    EXPECT_LE(duration, Clock::now() - start_time);
  }

 private:
  TemporaryDirectory directory_;
  std::unique_ptr<ServedPartition> partition_ = get_value(ServedPartition::open(
      {.directory = directory_.get_path() / "data"}, 0, directory_.get_path(), "key"));
  EventLoop loop_;
  Workers workers_{loop_};
  std::promise<bool> result_;
  std::shared_future<bool> future_ = result_.get_future().share();
  int pending_count_ = 0;
};

TEST_F(WorkersTest, StallOfAnEarlierCheckDoesNotCountForALaterOne) {
  const TimePoint first_start_time = Clock::now();
  start_blocked_check();
  std::this_thread::sleep_for(50ms);
  EXPECT_GE(get_stall_duration(first_start_time), 50ms);
  const TimePoint start_time = Clock::now();
  expect_no_stall_before(start_time);
  for (int index = 0; index < 16; ++index) start_blocked_check();
  expect_no_stall_before(start_time);
}

TEST_F(WorkersTest, StallOfAllThreadsCountsForALaterCheck) {
  for (int index = 0; index < 16; ++index) start_blocked_check();
  std::this_thread::sleep_for(50ms);
  EXPECT_GE(get_stall_duration(Clock::now()), 50ms);
}

}  // namespace
}  // namespace cellfs::fileserver
