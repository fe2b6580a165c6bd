#include "rpc/frame_queue.h"

#include "rpc/message_assembler.h"
#include "support/testing.h"

namespace cellfs::rpc {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint32_t kProbeId = 0;

class FrameQueueTest : public ::testing::Test {
 protected:
  void push_reply(uint32_t call_id, uint32_t size, bool needs_credit = true) {
    Buffer frame;
    append_header(frame, {.payload_size = size,
                          .type = FrameType::kReply,
                          .needs_credit = needs_credit,
                          .call_id = call_id});
    frame.append(std::string(size, static_cast<char>(call_id)));
    queue_.push(std::move(frame));
  }

  // Returns the call IDs of the messages that are now complete.
  std::vector<uint32_t> receive_messages(size_t max_size = kGiB) {
    std::string bytes;
    queue_.pop_bytes(max_size, [&](std::string_view part) { bytes += part; });
    std::vector<uint32_t> call_ids;
    const auto add_message = [&](const FrameHeader& header, std::string_view payload) {
      EXPECT_TRUE(payload == std::string(header.payload_size, static_cast<char>(header.call_id)));
      call_ids.push_back(header.call_id);
    };
    for (std::string_view rest = bytes; !rest.empty();) {
      const FrameHeader header = parse_frame_header(rest);
      const std::string_view payload = rest.substr(sizeof(header), header.get_attached_size());
      rest.remove_prefix(sizeof(header) + payload.size());
      if (header.is_fragmented != 0) {
        assembler_.begin_message(header);
      } else if (header.type != FrameType::kFragment) {
        add_message(header, payload);
      } else if (const auto message = get_value(assembler_.add_fragment(header.call_id, payload))) {
        add_message(message->header, message->payload.get_view());
      }
    }
    return call_ids;
  }

  FrameQueue queue_;
  MessageAssembler assembler_;
};

TEST_F(FrameQueueTest, OnlyPayloadsThatNeedCreditWaitForIt) {
  push_reply(1, 4 * kKiB);
  push_reply(2, kMaxSmallMessageBytes);
  push_reply(3, kMiB, /*needs_credit=*/false);
  EXPECT_THAT(receive_messages(), ElementsAre(2, 3));
  EXPECT_GT(assembler_.get_memory_size(), 0);  // The first reply has begun.
  EXPECT_EQ(queue_.get_sendable_size(), 0);
  queue_.raise_limit(4 * kKiB - 1);
  EXPECT_THAT(receive_messages(), IsEmpty());
  queue_.raise_limit(4 * kKiB);
  EXPECT_THAT(receive_messages(), ElementsAre(1));
  EXPECT_EQ(queue_.get_memory_size() + assembler_.get_memory_size(), 0);
}

TEST_F(FrameQueueTest, SmallerMessagesOvertakeOneThatHasBegun) {
  queue_.raise_limit(kGiB);
  push_reply(1, kMiB);
  push_reply(2, kMiB);
  EXPECT_THAT(receive_messages(16 * kKiB), IsEmpty());
  push_reply(3, 8 * kKiB);
  push_reply(4, 100);
  EXPECT_THAT(receive_messages(16 * kKiB), ElementsAre(4, 3));
  EXPECT_THAT(receive_messages(), ElementsAre(1, 2));
}

TEST_F(FrameQueueTest, ProbeFollowsExactlyTheBytesOfItsGrant) {
  push_reply(1, kMiB);
  push_reply(2, kMiB);
  queue_.raise_limit(kMiB);
  queue_.push_probe();
  queue_.raise_limit(2 * kMiB);
  EXPECT_THAT(receive_messages(kMiB - 1), IsEmpty());
  EXPECT_THAT(receive_messages(), ElementsAre(1, kProbeId, 2));
}

TEST(MessageAssemblerTest, RejectsAFragmentBeyondTheAnnouncedSize) {
  MessageAssembler assembler;
  assembler.begin_message({.payload_size = 3, .call_id = 1});
  EXPECT_EQ(get_error_code(assembler.add_fragment(1, "four")), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace cellfs::rpc
