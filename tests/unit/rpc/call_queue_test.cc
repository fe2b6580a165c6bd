#include "rpc/client/call_queue.h"

#include "support/echo_service.h"
#include "support/testing.h"

namespace cellfs::rpc {
namespace {

constexpr FrameHeader kMediumCall{
    .payload_size = 8 * kKiB, .type = FrameType::kCall, .needs_credit = 1};
constexpr FrameHeader kLargeCall{.payload_size = kMiB, .type = FrameType::kCall, .needs_credit = 1};

TEST(CallQueueTest, LargeRequestBeginsOnPartialCreditOnlyWithAFreshGrant) {
  CallQueue queue;
  queue.set_limit({2, 64 * kKiB});
  EXPECT_FALSE(queue.can_send(kLargeCall, FrameQueue()));
  queue.set_grant_fresh(true);
  EXPECT_TRUE(queue.can_send(kLargeCall, FrameQueue()));
}

TEST(CallQueueTest, MediumRequestTakesTheCreditOfALargeOne) {
  CallQueue queue;
  queue.set_limit({2, 64 * kKiB});
  queue.record_send(kLargeCall);
  FrameQueue output;
  EXPECT_FALSE(queue.can_send(kMediumCall, output));
  const Payload payload = make_payload(std::string(kMiB, 'x'));
  output.push(get_value(encode_frame(kLargeCall, &payload)));
  EXPECT_TRUE(queue.can_send(kMediumCall, output));
  EXPECT_FALSE(queue.can_send(kLargeCall, output));
}

}  // namespace
}  // namespace cellfs::rpc
