#include "runtime/event_loop.h"

#include <sys/eventfd.h>

#include "support/testing.h"

namespace cellfs::rpc {
namespace {

TEST(EventLoopTest, RunsTimersInOrderAndNeverEarly) {
  EventLoop loop;
  const TimePoint start_time = Clock::now();
  std::string order;
  Timer last(loop);
  Timer restarted(loop);
  Timer cancelled(loop);
  auto self_destroying = std::make_unique<Timer>(loop);
  last.start_at(start_time + 5ms, [&] { loop.stop(); });
  restarted.start_at(start_time + 1ms, [&] { order += "replaced"; });
  restarted.start_at(start_time + 3ms, [&] { order += "b"; });
  cancelled.start_at(start_time, [&] { order += "cancelled"; });
  cancelled.cancel();
  Timer(loop).start_at(start_time, [&] { order += "destroyed"; });
  self_destroying->start_at(start_time + 2ms, [&] {
    self_destroying.reset();
    order += "a";
  });
  loop.run();
  EXPECT_EQ(order, "ab");
  EXPECT_GE(Clock::now() - start_time, 5ms);
}

TEST(EventLoopTest, LosesNoPostFromOtherThreads) {
  size_t callback_count = 0;
  {
    LoopThread loop_thread("test");
    std::array<std::jthread, 4> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        // Waiting for each callback makes the loop go to sleep while other threads post.
        for (int index = 0; index < 1000; ++index) {
          std::packaged_task<void()> task([&] { ++callback_count; });
          const auto completion = task.get_future();
          loop_thread.get_loop().post(std::move(task));
          completion.wait();
        }
      });
    }
  }
  EXPECT_EQ(callback_count, 4000);
}

TEST(EventLoopTest, UnwatchCancelsAnEventThatIsAlreadyReady) {
  EventLoop loop;
  const std::array descriptors{FileDescriptor(eventfd(1, 0)), FileDescriptor(eventfd(1, 0))};
  size_t event_count = 0;
  for (const FileDescriptor& descriptor : descriptors) {
    loop.watch_descriptor(descriptor.get(), [&] {
      for (const FileDescriptor& watched : descriptors) loop.unwatch_descriptor(watched.get());
      ++event_count;
      loop.stop();
    });
  }
  loop.run();
  EXPECT_EQ(event_count, 1);
}

TEST(EventLoopTest, ExpensiveCallbacksAlternateWithOtherWork) {
  EventLoop loop;
  std::string order;
  loop.defer_expensive([&] {
    order += 'a';
    loop.post([&] { order += 'b'; });
  });
  loop.defer_expensive([&] {
    order += 'c';
    loop.stop();
  });
  loop.run();
  EXPECT_EQ(order, "abc");
}

}  // namespace
}  // namespace cellfs::rpc
