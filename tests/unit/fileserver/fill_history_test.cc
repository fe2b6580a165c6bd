#include "fileserver/controller/fill_history.h"

#include "fileserver/standby/protocol.h"
#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

class FillHistoryTest : public testing::Test {
 protected:
  Duration get_failure_duration_after(Duration delay, bool has_lease = true) {
    history_.observe_target("a", term_, has_lease, now_ += delay);
    return history_.get_failure_duration(now_);
  }

  // Returns the duration directly after the last failure.
  Duration fail_fills(ErrorCode code, int attempt_count) {
    for (int attempt = 0; attempt < attempt_count; ++attempt) {
      EXPECT_EQ(get_failure_duration_after(10s), 0s);
      EXPECT_LE(history_.get_next_fill_time(), now_);
      history_.record_fill(make_error(code, "failed"), now_);
    }
    return get_failure_duration_after(0s);
  }

  Duration evict_after(Duration in_sync_duration) {
    history_.record_fill({}, now_);
    history_.record_eviction(now_ += in_sync_duration);
    ++term_;
    return get_failure_duration_after(1s);
  }

  FillHistory history_;
  uint64_t term_ = 1;
  TimePoint now_{1h};
};

TEST_F(FillHistoryTest, SilentServerFailsUntilItReturns) {
  EXPECT_EQ(get_failure_duration_after(0s, /*has_lease=*/false), 0s);
  EXPECT_EQ(get_failure_duration_after(30s, /*has_lease=*/false), 30s);
  EXPECT_EQ(get_failure_duration_after(1s), 0s);
  // A lapse during a long fill starts a new outage.
  EXPECT_EQ(get_failure_duration_after(1h, /*has_lease=*/false), 0s);
}

TEST_F(FillHistoryTest, ServerThatFailsEveryFillIsReportedUnlessTheVolumeWaitsForAPermit) {
  for (const ErrorCode code : {ErrorCode::kBusy, ErrorCode::kNoSpace, ErrorCode::kUnavailable}) {
    EXPECT_EQ(fail_fills(code, 4), 30s);
    EXPECT_EQ(get_failure_duration_after(1min), 0s);
    ++term_;
  }
}

TEST_F(FillHistoryTest, UnreadableDataOfThePrimaryIsNoFailureOfTheStandby) {
  EXPECT_EQ(fail_fills(ErrorCode::kIo, 20), 0s);
}

TEST_F(FillHistoryTest, StandbyThatCannotStayInSyncFails) {
  EXPECT_EQ(get_failure_duration_after(0s), 0s);
  for (int index = 0; index < 5; ++index) EXPECT_EQ(evict_after(kServerLossTimeout), 0s);
  EXPECT_EQ(evict_after(5s), 0s);
  EXPECT_GE(evict_after(5s), kMaxFailureDuration);
  EXPECT_GT(history_.get_next_fill_time(), now_);
}

}  // namespace
}  // namespace cellfs::fileserver
