#include "fileserver/calls/serial_client.h"

#include <gtest/gtest.h>

namespace cellfs::fileserver {
namespace {

class SerialClientDetectorTest : public testing::Test {
 protected:
  bool run_mutation(uint64_t session, Duration gap = 1ms) {
    now_ += gap;
    const bool is_serial = detector_.record_mutation(SessionId{session}, now_);
    now_ += 10ms;
    detector_.record_commit(SessionId{session}, now_);
    return is_serial;
  }

  void SetUp() override {
    for (int count = 0; count < SerialClientDetector::kMinSeriesLength; ++count)
      ASSERT_FALSE(run_mutation(1));
    ASSERT_TRUE(run_mutation(1));
    ASSERT_TRUE(run_mutation(1));
  }

  SerialClientDetector detector_;
  TimePoint now_;
};

TEST_F(SerialClientDetectorTest, AGapEndsTheSeries) {
  EXPECT_FALSE(run_mutation(1, SerialClientDetector::kMaxGap));
  EXPECT_FALSE(run_mutation(1));
}

TEST_F(SerialClientDetectorTest, AnotherWriterEndsTheSeries) {
  EXPECT_FALSE(run_mutation(2));
  EXPECT_FALSE(run_mutation(1));
}

TEST_F(SerialClientDetectorTest, ConcurrentMutationsEndTheSeries) {
  EXPECT_TRUE(detector_.record_mutation(SessionId{1}, now_));
  EXPECT_FALSE(detector_.record_mutation(SessionId{1}, now_));
}

}  // namespace
}  // namespace cellfs::fileserver
