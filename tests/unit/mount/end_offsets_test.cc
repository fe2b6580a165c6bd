#include "mount/end_offsets.h"

#include "support/testing.h"

namespace cellfs::mount {
namespace {

TEST(EndOffsetsTest, ReplacedSizeLastsUntilAnotherThreadHoldsTheLock) {
  EndOffsets offsets;
  for (const uint64_t size : {10, 20, 30}) offsets.replace_size(size);
  offsets.record_extension(25);  // Within the file, so it may be asynchronous.
  EXPECT_TRUE(offsets.contains(10) && offsets.contains(20) && offsets.contains(30));
  EXPECT_FALSE(offsets.contains(25));
  offsets.record_inode_lock();
  EXPECT_FALSE(offsets.contains(10) || offsets.contains(20));
  EXPECT_TRUE(offsets.contains(30));
}

TEST(EndOffsetsTest, ExtensionRaisesEachPossibleSize) {
  EndOffsets offsets;
  offsets.add_size(10);
  offsets.add_size(30);
  offsets.record_extension(20);
  EXPECT_FALSE(offsets.contains(10));
  EXPECT_TRUE(offsets.contains(20) && offsets.contains(30));
}

TEST(EndOffsetsTest, OnlyTheNextPartOfAnAppendCanAppend) {
  EndOffsets offsets;
  offsets.add_size(10);
  EXPECT_FALSE(offsets.start_write({0, 5}));
  EXPECT_FALSE(offsets.start_write({5, 8}));
  EXPECT_TRUE(offsets.start_write({10, 15}));
  EXPECT_TRUE(offsets.start_write({15, 20}));
}

}  // namespace
}  // namespace cellfs::mount
