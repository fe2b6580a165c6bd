#include "mount/page_expiries.h"

#include "support/testing.h"

namespace cellfs::mount {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Entry = PageExpiries::Entry;

TEST(PageExpiriesTest, ListsTheLatestExpiryOfEachRemainingNode) {
  PageExpiries expiries;
  for (const NodeId node : {1, 2, 3, 4}) expiries.set_entry({node, TimePoint{1s}});
  expiries.remove_node(1);
  expiries.remove_node(5);
  expiries.set_entry({4, TimePoint{2s}});
  expiries.set_entry({3, TimePoint{3s}});
  EXPECT_THAT(expiries.list_entries_before(TimePoint{3s}),
              ElementsAre(Entry{2, TimePoint{1s}}, Entry{4, TimePoint{2s}}));
  for (const NodeId node : {3, 4, 2}) expiries.remove_node(node);
  EXPECT_THAT(expiries.list_entries_before(TimePoint::max()), IsEmpty());
}

}  // namespace
}  // namespace cellfs::mount
