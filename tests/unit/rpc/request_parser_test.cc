#include "rpc/server/request_parser.h"

#include "base/limits.h"
#include "proto/file.pb.h"
#include "support/testing.h"

namespace cellfs::rpc {
namespace {

TEST(RequestParserTest, LimitsNestedFieldsOfUnprivilegedCallers) {
  pb::SetAcl::Request request;
  for (size_t count = 1; count < kMaxRequestFieldCount; ++count)
    request.mutable_changes()->add_entries();
  pb::SetAcl::Request parsed;
  EXPECT_OK(parse_request({}, request.SerializeAsString(), parsed));

  request.mutable_changes()->add_entries();
  EXPECT_EQ(get_error_code(parse_request({}, request.SerializeAsString(), parsed)),
            ErrorCode::kTooLarge);
  EXPECT_OK(
      parse_request({.role_mask = 1U << pb::ROLE_SERVER}, request.SerializeAsString(), parsed));
}

TEST(RequestParserTest, AcceptsLargeDataUnlessItIsTruncated) {
  pb::WriteFile::Request request;
  request.mutable_header()->mutable_view()->set_volume_id(1);
  request.set_data(std::string(kMaxIoBytes, '\x08'));
  std::string payload = request.SerializeAsString();
  pb::WriteFile::Request parsed;
  ASSERT_OK(parse_request({}, payload, parsed));
  EXPECT_TRUE(parsed.data() == request.data());

  payload.pop_back();
  EXPECT_EQ(get_error_code(parse_request({}, payload, parsed)), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace cellfs::rpc
