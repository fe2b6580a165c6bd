#include "mount/entry_expiries.h"

#include "base/clock.h"
#include "support/testing.h"

namespace cellfs::mount {
namespace {

TEST(EntryExpiriesTest, ExpiredNameNeedsOneNotificationInCaseItsTimeoutStartedLate) {
  EntryExpiries entries;
  const KernelTime start{1h};
  entries.extend_expiry("name", start + 1s, start);
  for (int index = 0; index < 1000; ++index)
    entries.extend_expiry(std::to_string(index), start + 3s, start + 2s);
  EXPECT_TRUE(entries.may_be_cached("name", start + 2s));
  EXPECT_FALSE(entries.may_be_cached("name", start + 1min));
  EXPECT_FALSE(entries.may_be_cached("other", start));

  for (const std::string name : {"name", "0"}) entries.record_notification(name, start + 2s);
  EXPECT_FALSE(entries.may_be_cached("name", start + 2s));
  EXPECT_TRUE(entries.may_be_cached("0", start + 2s));
}

}  // namespace
}  // namespace cellfs::mount
