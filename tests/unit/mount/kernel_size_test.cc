#include "mount/kernel_size.h"

#include <gtest/gtest.h>

namespace cellfs::mount {
namespace {

constexpr TimePoint kNow{1s};

TEST(KernelSize, KeepsAFormerSizeAsAnAppendOffsetUntilTheNextWrite) {
  KernelSize size;
  size.record_offer(100);
  size.start_probe(10, kNow);
  size.confirm_probe();
  EXPECT_EQ(size.max, 10);
  EXPECT_EQ(size.min_append_offset, 10);
  EXPECT_EQ(size.max_append_offset, 100);
  size.record_write(20, kNow);
  EXPECT_EQ(size.min_append_offset, 20);
  EXPECT_EQ(size.max_append_offset, 20);
}

TEST(KernelSize, LetsAProbeRuleOutNoExtensionThatMayFollowIt) {
  KernelSize size;
  size.record_offer(0);
  size.record_write(100, kNow);
  size.start_probe(10, kNow);
  size.confirm_probe();
  EXPECT_EQ(size.max, 100);
  size.start_probe(10, kNow + kReplyDelayMargin);
  size.raise_upper_bounds(50);
  size.confirm_probe();
  EXPECT_EQ(size.max, 50);
}

}  // namespace
}  // namespace cellfs::mount
