#include "fileserver/jobs/move_protocol.h"
#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

TEST(MoveRecordsTest, RecordsAboveTheFrameLimitArriveInParts) {
  const std::string records = std::string(2 * kMaxFrameBytes, 'a') + "end";
  std::string received = "of an earlier attempt";
  pb::StageMove::Request request;
  do {
    set_next_records_part(request, records);
    ASSERT_LT(request.ByteSizeLong(), kMaxFrameBytes);
    ASSERT_OK(add_records_part(received, request));
  } while (request.has_more_records());
  EXPECT_TRUE(received == records);
}

TEST(MoveRecordsTest, PartOfAnotherAttemptIsDetected) {
  const std::string records(kMaxRecordsPartBytes + 1, 'a');
  pb::StageMove::Request request;
  set_next_records_part(request, records);
  set_next_records_part(request, records);
  std::string received(kMaxRecordsPartBytes, 'b');
  EXPECT_EQ(get_error_code(add_records_part(received, request)), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace cellfs::fileserver
