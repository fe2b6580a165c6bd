#include "store/disk_queue.h"

#include <future>
#include <thread>

#include "sched/parameters.h"
#include "store/background_work.h"
#include "support/testing.h"

namespace cellfs::store {
namespace {

class DiskQueueTest : public ::testing::Test {
 protected:
  // Until the permit is destroyed, only light users' requests start.
  DiskQueue::PermitPtr fill_window(DiskDirection direction) {
    return queue_.wait_for_permit({sched::kUrgentAccount, direction, sched::kMaxDiskWindowBytes});
  }

  std::future<Result<DiskQueue::PermitPtr>> request_permit(const DiskDemand& demand,
                                                           TimePoint arrival_time) {
    std::promise<Result<DiskQueue::PermitPtr>> promise;
    auto future = promise.get_future();
    queue_.request_permit(demand, arrival_time,
                          [promise = std::move(promise)](auto permit) mutable {
                            promise.set_value(std::move(permit));
                          });
    return future;
  }

  // Returns how often `work` waited for a full window, each time until the timeout.
  uint64_t count_background_waits(const std::function<void()>& work) {
    std::thread([&] {
      set_background_account(&queue_, sched::kMaintenanceAccount);
      work();
    }).join();
    return queue_.get_statistics().refusal_count;
  }

  DiskQueue queue_;
};

TEST_F(DiskQueueTest, RefusesByTimerWhileTheDiskIsStuck) {
  const auto stuck_permit = fill_window(DiskDirection::kWrite);
  const DiskDemand demand{1, DiskDirection::kWrite, kMiB};
  const auto light_permit = request_permit(demand, Clock::now()).get();
  ASSERT_TRUE(light_permit);
  const auto refused = request_permit(demand, Clock::now()).get();
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::kBusy);
}

TEST_F(DiskQueueTest, RefusesAtOnceWhenNoRequestHasFinishedForLong) {
  const auto stuck_permit = fill_window(DiskDirection::kWrite);
  std::this_thread::sleep_for(sched::kStuckDiskTimeout + 1ms);
  auto refused =
      request_permit({sched::kMaintenanceAccount, DiskDirection::kWrite, 1}, Clock::now() + 1s);
  ASSERT_EQ(refused.wait_for(0s), std::future_status::ready);
  EXPECT_EQ(refused.get().error().detail, DiskQueue::kStuckDetail);
}

TEST_F(DiskQueueTest, StartsAWaiterWhenARequestEnds) {
  auto permit = fill_window(DiskDirection::kRead);
  auto waiter =
      request_permit({sched::kMaintenanceAccount, DiskDirection::kRead, 1}, Clock::now() + 1min);
  EXPECT_EQ(queue_.get_statistics().waiting_count, 1);
  permit.reset();
  EXPECT_TRUE(waiter.get());
}

TEST_F(DiskQueueTest, BackgroundReadsWait) {
  const auto permit = fill_window(DiskDirection::kRead);
  const File file = get_value(File::open("/dev/zero", O_RDONLY));
  std::string buffer(100, 'x');
  EXPECT_EQ(count_background_waits([&] { EXPECT_TRUE(read_in_turn(file, 0, buffer)); }), 1);
  EXPECT_EQ(buffer, std::string(100, '\0'));
}

TEST_F(DiskQueueTest, PrefetchesWait) {
  const auto permit = fill_window(DiskDirection::kRead);
  const FileRange range{std::make_shared<File>(get_value(File::open("/dev/zero", O_RDONLY))), 0, 1};
  EXPECT_EQ(count_background_waits([&] { prefetch_ranges({&range, 1}); }), 1);
}

TEST_F(DiskQueueTest, BackgroundWritesWaitOnlyOutsideANoWaitScope) {
  const auto permit = fill_window(DiskDirection::kWrite);
  const auto write_under_lock = [&] {
    {
      const NoWaitScope no_wait;
      record_background_write(kMiB);
      yield_to_users();
    }
    EXPECT_EQ(queue_.get_statistics().refusal_count, 0);
    yield_to_users();
  };
  EXPECT_EQ(count_background_waits(write_under_lock), 1);
}

}  // namespace
}  // namespace cellfs::store
