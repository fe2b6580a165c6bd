#include "mount/page_versions.h"

#include "support/testing.h"

namespace cellfs::mount {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

ByteRange make_range(uint64_t first_page, uint64_t end_page) {
  return {first_page * get_page_size(), end_page * get_page_size()};
}

TEST(PageVersions, KeepsAPagesVersionAfterAPurge) {
  PageVersions versions;
  versions.raise_min_version(1);
  versions.record_fill(make_range(1, 4), 2, 1);
  versions.record_fill(make_range(4, 5), 2, 1);
  versions.record_fill(make_range(2, 3), 5, 5);
  EXPECT_THAT(
      versions.split_by_version(make_range(0, 6)),
      ElementsAre(Pair(make_range(0, 1), 1), Pair(make_range(1, 2), 2), Pair(make_range(2, 3), 5),
                  Pair(make_range(3, 5), 2), Pair(make_range(5, 6), 1)));
}

TEST(PageVersions, IgnoresPartlyWrittenPages) {
  PageVersions versions;
  versions.raise_min_version(1);
  versions.record_fill({1, 3 * get_page_size() - 1}, 2, 1);
  EXPECT_THAT(
      versions.split_by_version(make_range(0, 3)),
      ElementsAre(Pair(make_range(0, 1), 1), Pair(make_range(1, 2), 2), Pair(make_range(2, 3), 1)));
}

TEST(PageVersions, OmitsTruncatedBytesOfOlderPages) {
  PageVersions versions;
  versions.raise_min_version(1);
  versions.record_fill(make_range(2, 3), 2, 2);
  versions.record_truncation(10, 2);
  EXPECT_THAT(versions.split_by_version(make_range(0, 4)),
              ElementsAre(Pair(ByteRange{0, 10}, 1), Pair(make_range(2, 3), 2)));
}

TEST(PageVersions, ForgetsVersionsOnlyAfterManyFills) {
  PageVersions versions;
  versions.raise_min_version(1);
  for (int index = 1; index <= 2 * PageVersions::kRetainedFillCount; ++index) {
    ASSERT_THAT(versions.split_by_version(make_range(0, 1)), ElementsAre(Pair(testing::_, 1)));
    versions.record_fill(make_range(2 * index, 2 * index + 1), 2, 2);
  }
  EXPECT_THAT(versions.split_by_version({}), ElementsAre(Pair(ByteRange{}, 2)));
}

}  // namespace
}  // namespace cellfs::mount
