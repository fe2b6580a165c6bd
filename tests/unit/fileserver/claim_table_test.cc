#include "fileserver/claims/claim_table.h"

#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

constexpr VolumeId kVolume{7};

class ClaimTableTest : public ::testing::Test {
 protected:
  void request_claim(uint64_t ticket, Duration max_wait = {}) {
    table_.request_claim(
        ticket, {kVolume, "check", "repair", true, now_ + max_wait, &connections_[ticket]}, now_);
  }

  ClaimOutput::Answer take_answer() {
    const ClaimOutput output = table_.take_output();
    EXPECT_EQ(output.answers.size(), 1);
    return output.answers.at(0);
  }

  ClaimTable table_{100};
  TimePoint now_{1h};
  std::array<char, 100> connections_{};
};

TEST_F(ClaimTableTest, TwoRunsOfOneToolAreTwoHolders) {
  request_claim(1);
  EXPECT_EQ(take_answer().grant->fencing_number, 101);
  request_claim(2);
  EXPECT_EQ(take_answer().grant.error().message, "volume 7 is claimed by check for repair");
}

TEST_F(ClaimTableTest, ExpiredHolderIsFencedBeforeTheTimerRuns) {
  request_claim(1);
  EXPECT_OK(table_.renew_claim(kVolume, 101, now_ + 9s));
  EXPECT_OK(table_.check_claim(kVolume, 101, now_ + 18s));
  EXPECT_EQ(get_error_code(table_.renew_claim(kVolume, 101, now_ + 19s)), ErrorCode::kFenced);
}

TEST_F(ClaimTableTest, DisconnectPassesTheClaimToTheFirstWaiter) {
  request_claim(1);
  take_answer();
  request_claim(2, 1min);
  request_claim(3, 1min);
  table_.drop_connection(&connections_[1], now_);
  EXPECT_EQ(take_answer().ticket, 2);
  table_.release_claim(kVolume, 101, now_);
  EXPECT_OK(table_.check_claim(kVolume, 102, now_));
}

TEST_F(ClaimTableTest, WaitersAreBoundedInCountAndTime) {
  for (uint64_t ticket = 0; ticket <= kMaxClaimWaiterCount; ++ticket) request_claim(ticket, 1s);
  take_answer();
  request_claim(99, 1s);
  EXPECT_EQ(get_error_code(take_answer().grant), ErrorCode::kClaimed);
  table_.expire_claims(now_ + 1s);
  EXPECT_EQ(table_.take_output().answers.size(), kMaxClaimWaiterCount);
}

}  // namespace
}  // namespace cellfs::fileserver
