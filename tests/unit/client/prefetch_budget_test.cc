#include "client/prefetch_budget.h"

#include <gtest/gtest.h>

namespace cellfs::client {
namespace {

constexpr size_t kCost = 8 * kKiB;

struct Reader {
  size_t file_count;
  Duration gap;
  bool uses_prefetches = false;
  bool is_congested = false;
};

class PrefetchBudgetTest : public testing::Test {
 protected:
  // Each miss prefetches as many files as the budget allows.
  void run_reader(const Reader& reader) {
    miss_count_ = prefetch_count_ = 0;
    size_t unread_count = 0;
    for (size_t index = 0; index < reader.file_count; ++index) {
      const bool is_hit = reader.uses_prefetches && unread_count > 0;
      budget_.record_read_start(now_ += reader.gap, kCost, is_hit, reader.is_congested);
      if (is_hit) {
        --unread_count;
      } else {
        unread_count = budget_.get_available_bytes() / kCost;
        budget_.record_prefetch(unread_count * kCost);
        prefetch_count_ += unread_count;
        ++miss_count_;
        now_ += 50ms;
      }
      budget_.record_read_end(now_);
    }
  }

  PrefetchBudget budget_;
  TimePoint now_{1h};
  size_t miss_count_ = 0;
  size_t prefetch_count_ = 0;
};

TEST_F(PrefetchBudgetTest, OccasionalReaderWastesAnEighth) {
  run_reader({.file_count = 800, .gap = 100ms});
  EXPECT_EQ(prefetch_count_, 100U);
}

TEST_F(PrefetchBudgetTest, ScanReachesFullBatchesAtOnce) {
  run_reader({.file_count = 1000, .gap = 1ms, .uses_prefetches = true});
  EXPECT_LE(miss_count_, 7U);
}

TEST_F(PrefetchBudgetTest, SlowScanEarnsItsBatches) {
  run_reader({.file_count = 1000, .gap = 100ms, .uses_prefetches = true});
  EXPECT_LE(miss_count_, 25U);
}

TEST_F(PrefetchBudgetTest, FastRandomReaderLosesItsBatchesAndALaterScanRegainsThem) {
  run_reader({.file_count = 8000, .gap = 1ms});
  EXPECT_LE(prefetch_count_, 1020 + PrefetchBudget::kMaxUnusedBytes / kCost);
  run_reader({.file_count = 1000, .gap = 1ms, .uses_prefetches = true});
  EXPECT_LE(miss_count_, 25U);
}

TEST_F(PrefetchBudgetTest, NoPrefetchBeginsOnACongestedServer) {
  run_reader({.file_count = 1000, .gap = 1ms, .is_congested = true});
  EXPECT_EQ(prefetch_count_, 0U);
}

}  // namespace
}  // namespace cellfs::client
