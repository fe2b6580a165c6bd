#include "mount/page_baselines.h"

#include "support/testing.h"

namespace cellfs::mount {
namespace {

using ::testing::ElementsAre;

TEST(PageBaselines, TracksHeldLocksBeyondTheLimit) {
  PageBaselines baselines;
  const auto make_lock = [](uint64_t page_index) {
    return ByteRange{page_index * get_page_size(), page_index * get_page_size() + 1};
  };
  for (size_t index = 0; index <= PageBaselines::kMaxPageCount; ++index) {
    ASSERT_THAT(baselines.track_lock(make_lock(index)),
                ElementsAre(round_to_pages(make_lock(index))));
  }
  const ByteRange held = make_lock(PageBaselines::kMaxPageCount);
  baselines.record_read(round_to_pages(held), "--");
  ASSERT_TRUE(baselines.is_full());
  baselines.retain_locks({held});
  EXPECT_FALSE(baselines.is_full());

  std::vector<ByteRange> ranges = {{held.start, held.start + 2}};
  baselines.subtract_unchanged(ranges, held.start, "m-");
  EXPECT_THAT(ranges, ElementsAre(held));
}

}  // namespace
}  // namespace cellfs::mount
