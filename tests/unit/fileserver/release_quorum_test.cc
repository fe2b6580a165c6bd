#include "fileserver/jobs/release_quorum.h"

#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

using enum ReleaseQuorum::Decision;

constexpr TimePoint kStart{1h};

TEST(ReleaseQuorumTest, WaitsForACopyOnlyWhileItMakesProgress) {
  ReleaseQuorum quorum("a", {"b", "c"}, kStart);
  quorum.record_reply("b", {}, kStart);
  quorum.record_progress(kStart + 1min);
  EXPECT_EQ(quorum.get_decision(kStart + 1min), kWait);
  EXPECT_EQ(quorum.get_decision(kStart + 1min + ReleaseQuorum::kSilenceLimit), kCommit);
}

TEST(ReleaseQuorumTest, ACopyOnTheSourceIsNotASecondServer) {
  ReleaseQuorum quorum("a", {"a", "b"}, kStart);
  quorum.record_reply("a", {}, kStart);
  EXPECT_EQ(quorum.get_decision(kStart + ReleaseQuorum::kSilenceLimit), kWait);
  quorum.record_reply("b", make_error(ErrorCode::kNoSpace, "full"), kStart);
  EXPECT_EQ(quorum.get_decision(kStart), kFail);
  EXPECT_THAT(quorum.describe_failure(), ::testing::HasSubstr("b: full"));
}

TEST(ReleaseQuorumTest, OneConfiguredServerSuffices) {
  EXPECT_EQ(ReleaseQuorum("a", {}, kStart).get_decision(kStart), kCommit);
}

}  // namespace
}  // namespace cellfs::fileserver
