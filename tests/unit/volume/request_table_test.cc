#include "volume/request_table.h"

#include "support/testing.h"

namespace cellfs::volume {
namespace {

constexpr PrincipalId kUser{1};

// kUser starts at the limit, with one record in each of the sessions 1 and 2.
class RequestLimitTest : public testing::Test {
 protected:
  RequestLimitTest() {
    EXPECT_OK(execute_request({SessionId{1}, 1, 0, kUser}));
    EXPECT_OK(execute_request({SessionId{2}, 1, 0, kUser}));
  }

  Result<> execute_request(const RequestId& request) {
    TRY(table_.find_result(request));
    pb::ExecutedRequest record;
    record.set_session_id(std::to_underlying(request.session));
    record.set_sequence(request.sequence);
    record.set_watermark(request.watermark);
    record.set_result("result");
    record.set_retention_end_ns(request.retention_end_ns);
    table_.add_record(std::move(record), batch_);
    return {};
  }

  RequestTable table_{2};
  store::Batch batch_;
};

TEST_F(RequestLimitTest, RefusesOnlyFurtherRecordsOfTheSameUser) {
  EXPECT_EQ(get_error_code(execute_request({SessionId{1}, 2, 0, kUser})), ErrorCode::kBusy);
  EXPECT_EQ(get_error_code(execute_request({SessionId{3}, 1, 1, kUser})), ErrorCode::kBusy);
  EXPECT_EQ(get_value(table_.find_result({SessionId{1}, 1, 0, kUser})), "result");
  EXPECT_OK(execute_request({SessionId{1}, 2, 2, kUser}));
  EXPECT_OK(execute_request({SessionId{4}, 1, 0, PrincipalId{2}}));
}

TEST_F(RequestLimitTest, RecordsDoNotExpireByTheirWallTime) {
  table_.erase_idle_sessions(Clock::now() - 1h, batch_);  // Their retention_end_ns is 0.
  EXPECT_EQ(get_value(table_.find_result({SessionId{1}, 1, 0, kUser})), "result");
}

TEST_F(RequestLimitTest, IdleSessionKeepsRecordsUntilTheirRetentionEnds) {
  const RequestId request{SessionId{1}, 2, 2, kUser, get_wall_time_ns() + Duration(1h).count()};
  EXPECT_OK(execute_request(request));
  table_.erase_idle_sessions(Clock::now() + 1s, batch_);
  EXPECT_EQ(get_value(table_.find_result(request)), "result");
  EXPECT_EQ(get_value(table_.find_result({SessionId{2}, 1, 0, kUser})), std::nullopt);
}

TEST_F(RequestLimitTest, ExpiredSessionsNoLongerCount) {
  table_.erase_idle_sessions(Clock::now() + 1s, batch_);
  EXPECT_OK(execute_request({SessionId{3}, 1, 0, kUser}));
  EXPECT_OK(execute_request({SessionId{3}, 2, 0, kUser}));
  EXPECT_EQ(get_error_code(execute_request({SessionId{3}, 3, 0, kUser})), ErrorCode::kBusy);
}

}  // namespace
}  // namespace cellfs::volume
