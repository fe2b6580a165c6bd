#include "volume/request_table.h"

#include <malloc.h>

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

TEST(RequestTableTest, LiveSessionRetainsNoMemoryForRemovedVolumes) {
  constexpr uint64_t kVolumeCount = 20'000;
  RequestTable table;
  const size_t initial_heap_bytes = mallinfo2().uordblks;
  for (uint64_t number = 1; number <= kVolumeCount; ++number) {
    store::Batch batch;
    pb::ExecutedRequest record;
    record.set_session_id(1);
    record.set_sequence(number);
    record.set_watermark(number);
    record.set_storage_id(number);
    table.add_record(std::move(record), batch);
    table.erase_records(static_cast<StorageId>(number - 1), batch);
  }
  store::Batch batch;
  table.erase_idle_sessions(Clock::now() - 1h, batch);
  EXPECT_LT(mallinfo2().uordblks, initial_heap_bytes + kVolumeCount * sizeof(StorageId));
  EXPECT_EQ(table.list_records(static_cast<StorageId>(kVolumeCount)).size(), 1U);
}

}  // namespace
}  // namespace cellfs::volume
