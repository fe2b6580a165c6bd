#include "rpc/frame_queue.h"

#include "support/testing.h"

namespace cellfs::rpc {
namespace {

const std::string kLargeA(kMiB, 'a');
const std::string kLargeB(kMiB, 'b');

Buffer make_buffer(std::string_view bytes) {
  Buffer buffer;
  buffer.append(bytes);
  return buffer;
}

std::string drain_queue(FrameQueue& queue) {
  std::string bytes;
  while (!queue.is_empty()) {
    bytes += queue.peek_bytes();
    queue.consume(queue.peek_bytes().size());
  }
  EXPECT_EQ(queue.get_urgent_size(), 0);
  return bytes;
}

TEST(FrameQueueTest, UrgentFrameOvertakesWholeFrames) {
  FrameQueue queue;
  queue.push(make_buffer(kLargeA));
  queue.push_urgent(make_buffer("urgent"));
  queue.push(make_buffer("later"));
  EXPECT_EQ(queue.get_urgent_size(), 6);
  EXPECT_TRUE(drain_queue(queue) == "urgent" + kLargeA + "later");
}

TEST(FrameQueueTest, UrgentFramesFollowAPartlyConsumedFrame) {
  FrameQueue queue;
  queue.push(make_buffer(kLargeA));
  queue.push(make_buffer(kLargeB));
  queue.consume(kMiB - 2);
  queue.push_urgent(make_buffer("u"));
  queue.push_urgent(make_buffer("u"));
  EXPECT_EQ(queue.get_urgent_size(), 4);
  EXPECT_TRUE(drain_queue(queue) == "aauu" + kLargeB);
}

TEST(FrameQueueTest, UrgentFrameSharesARecordWithShortOutput) {
  FrameQueue queue;
  queue.push(make_buffer("reply "));
  queue.push_urgent(make_buffer("urgent"));
  EXPECT_EQ(queue.peek_bytes(), "reply urgent");
}

}  // namespace
}  // namespace cellfs::rpc
