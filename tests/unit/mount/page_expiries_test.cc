#include "mount/page_expiries.h"

#include "support/testing.h"

namespace cellfs::mount {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

TEST(PageExpiriesTest, ListsTheLatestExpiryOfEachRemainingNode) {
  PageExpiries expiries;
  for (const NodeId node : {1, 2, 3, 4}) expiries.set_expiry(node, TimePoint{1s});
  expiries.remove_node(1);
  expiries.remove_node(5);
  expiries.set_expiry(4, TimePoint{2s});
  expiries.set_expiry(3, TimePoint{3s});
  EXPECT_THAT(expiries.list_entries_before(TimePoint{3s}),
              ElementsAre(Pair(2, TimePoint{1s}), Pair(4, TimePoint{2s})));
  for (const NodeId node : {3, 4, 2}) expiries.remove_node(node);
  EXPECT_THAT(expiries.list_entries_before(TimePoint::max()), IsEmpty());
}

}  // namespace
}  // namespace cellfs::mount
