#include "rpc/fair_semaphore.h"

#include "rpc/refusal.h"
#include "support/testing.h"

namespace cellfs::rpc {
namespace {

using Permit = FairSemaphore::Permit;

std::future<Result<Permit>> request_permit(FairSemaphore& semaphore, int32_t user,
                                           uint64_t unit_count = 1) {
  std::promise<Result<Permit>> promise;
  auto future = promise.get_future();
  // An arrival time in the future keeps the waiter from timing out.
  semaphore.acquire(
      {.user = PrincipalId{user}, .arrival_time = Clock::now() + 60s, .unit_count = unit_count},
      [promise = std::move(promise)](auto permit) mutable {
        promise.set_value(std::move(permit));
      });
  return future;
}

bool is_ready(const auto& future) { return future.wait_for(0s) == std::future_status::ready; }

TEST(FairSemaphoreTest, ReservesCapacityForUsersWhoHoldNothing) {
  FairSemaphore semaphore("test", 8);
  auto held_permit = request_permit(semaphore, 1, 100).get();
  auto same_user_permit = request_permit(semaphore, 1);
  EXPECT_TRUE(is_ready(request_permit(semaphore, 2)));
  EXPECT_FALSE(is_ready(same_user_permit));
  held_permit = Permit();
  EXPECT_OK(same_user_permit.get());
}

TEST(FairSemaphoreTest, LimitsAUserOnlyWhileOthersAreActive) {
  FairSemaphore semaphore("test", 60);
  const auto held_permit = request_permit(semaphore, 1, 30).get();
  EXPECT_TRUE(is_ready(request_permit(semaphore, 1)));
  EXPECT_TRUE(is_ready(request_permit(semaphore, 2)));
  EXPECT_EQ(request_permit(semaphore, 1).wait_for(100ms), std::future_status::timeout);
  EXPECT_TRUE(is_ready(request_permit(semaphore, 2)));
}

TEST(FairSemaphoreTest, LightUserOvertakesABacklog) {
  FairSemaphore semaphore("test", 1);
  auto held_permit = request_permit(semaphore, 1).get();
  const auto heavy_permit = request_permit(semaphore, 1);
  const auto light_permit = request_permit(semaphore, 2);
  held_permit = Permit();
  light_permit.wait();
  EXPECT_FALSE(is_ready(heavy_permit));
}

TEST(FairSemaphoreTest, DestructionRefusesWaiters) {
  std::optional<FairSemaphore> semaphore(std::in_place, "test", 1);
  const auto held_permit = request_permit(*semaphore, 1).get();
  auto waiting_permit = request_permit(*semaphore, 2);
  semaphore.reset();
  EXPECT_EQ(get_error_code(waiting_permit.get()), ErrorCode::kBusy);
}

TEST(FairExecutorTest, RefusesByTimerWhileEveryThreadIsStuck) {
  std::promise<void> release;
  std::promise<Result<>> refusal;
  FairExecutor executor("test", 1);
  executor.submit({}, [released = release.get_future()](const auto&) { released.wait(); });
  const Demand demand{.user = PrincipalId{2}};
  executor.submit(demand, [&](Result<> result) { refusal.set_value(std::move(result)); });
  const Result<> result = refusal.get_future().get();
  release.set_value();
  ASSERT_EQ(get_error_code(result), ErrorCode::kBusy);
  EXPECT_GT(result.error().retry_delay, 0ms);
  EXPECT_GE(Clock::now(), demand.arrival_time + kResourceQueueTimeout);
}

}  // namespace
}  // namespace cellfs::rpc
