#include "fileserver/standby/standby_health.h"

#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

class StandbyHealthTest : public testing::Test {
 protected:
  FillAction plan_fill_after(Duration delay, bool has_lease = true) {
    return health_.plan_fill(server_, term_, has_lease, now_ += delay);
  }

  // Returns the action directly after the last failure.
  FillAction fail_fills(ErrorCode code, int attempt_count) {
    for (int attempt = 0; attempt < attempt_count; ++attempt) {
      EXPECT_EQ(plan_fill_after(10s), FillAction::kFill);
      health_.record_fill(make_error(code, "failed"), now_);
    }
    return plan_fill_after(0s);
  }

  FillAction evict_after(Duration in_sync_duration) {
    health_.record_fill({}, now_);
    health_.record_eviction(now_ += in_sync_duration);
    ++term_;
    return plan_fill_after(10s);
  }

  StandbyHealth health_;
  std::string server_ = "a";
  uint64_t term_ = 1;
  TimePoint now_{1h};
};

TEST_F(StandbyHealthTest, SilentServerIsReplacedUnlessItReturnsFirst) {
  EXPECT_EQ(plan_fill_after(0s, /*has_lease=*/false), FillAction::kWait);
  EXPECT_EQ(plan_fill_after(kServerLossTimeout, /*has_lease=*/false), FillAction::kReplace);
  EXPECT_EQ(plan_fill_after(1s), FillAction::kFill);
  // A lapse during a long fill starts a new outage.
  EXPECT_EQ(plan_fill_after(1h, /*has_lease=*/false), FillAction::kWait);
}

TEST_F(StandbyHealthTest, ServerThatFailsEveryFillIsReplaced) {
  for (const ErrorCode code : {ErrorCode::kBusy, ErrorCode::kNoSpace, ErrorCode::kUnavailable}) {
    EXPECT_EQ(fail_fills(code, 3), FillAction::kWait);
    EXPECT_EQ(fail_fills(code, 1), FillAction::kReplace);
    EXPECT_EQ(plan_fill_after(1min), FillAction::kFill);
    health_.record_replacement();
  }
}

TEST_F(StandbyHealthTest, UnreadableDataOfThePrimaryReplacesNoStandby) {
  EXPECT_EQ(fail_fills(ErrorCode::kIo, 20), FillAction::kWait);
}

TEST_F(StandbyHealthTest, StandbyThatCannotStayInSyncIsReplaced) {
  EXPECT_EQ(plan_fill_after(0s), FillAction::kFill);
  for (int index = 0; index < 5; ++index)
    EXPECT_EQ(evict_after(kServerLossTimeout), FillAction::kFill);
  EXPECT_EQ(evict_after(5s), FillAction::kFill);
  EXPECT_EQ(evict_after(5s), FillAction::kReplace);
}

TEST_F(StandbyHealthTest, FailedServersAreRememberedUntilAStandbyIsStable) {
  for (const char* server : {"a", "b", "a"}) {
    server_ = server;
    plan_fill_after(0s);
    health_.record_replacement();
  }
  EXPECT_EQ(health_.get_failed_servers(), (std::vector<std::string>{"b", "a"}));
  evict_after(kServerLossTimeout);
  EXPECT_TRUE(health_.get_failed_servers().empty());
}

TEST(StandbyTakeover, FullDiskWaitsUntilThePrimaryIsLost) {
  pb::VolumeEntry entry;
  entry.set_server("primary");
  entry.set_standby_term(1);
  entry.mutable_standby()->set_server("standby");
  entry.mutable_standby()->set_is_in_sync(true);
  PairFacts facts{.standby = {{.paired_term = 1, .currency = Currency::kCurrent}},
                  .is_standby_disk_full = true,
                  .is_primary_silent = true,
                  .reaches_majority = true};
  EXPECT_EQ(plan_pair_step("standby", &entry, facts), PairStep::kNone);
  facts.is_primary_lost = true;
  EXPECT_EQ(plan_pair_step("standby", &entry, facts), PairStep::kTakeOver);
}

TEST(StandbyTakeover, AnsweredProbeDelaysTheSilenceButNotTheLeaseExpiry) {
  const TimePoint start{1h};
  LeaseGrantor grantor(start);
  EXPECT_FALSE(grantor.needs_probe(start + 200ms));
  EXPECT_TRUE(grantor.needs_probe(start + kStandbyLeaseDuration / 2));
  grantor.record_probe(start + 1s);
  EXPECT_EQ(grantor.get_silence_time(), start + 1s + kStandbyLeaseDuration);
  EXPECT_EQ(grantor.get_expiry(), start + kStandbyLeaseDuration);
}

}  // namespace
}  // namespace cellfs::fileserver
